# The daemon kept builds in memory, so an upgrade under a memory limit lost arrays

**Found by** a model tester of the operator's tools.

**How it showed.** On 13 hosts of 128 MiB, a plain `upgrade` lost 3 or 4 of 4 homes. All hosts passed their limit at once, and the OOM killer spares the daemon.

**Cause.** The daemon read a whole build into a `Vec` to receive, verify, send or restore it, and the allocator kept that memory. Placement gave members all available memory.

**Fix.** Builds are streamed through a temporary file and hashed in blocks. Placement keeps 32 MiB and 1/64 of each host's memory for the daemon, code, page tables and refill buffers. The reserve is an estimate from small hosts, not a proven bound on those buffers.

**Cost.** `create`, `move` and `assign-standbys` have that much less room. A daemon of an earlier release still has the bug, so restart the daemons before `upgrade`.

**Tests.** `a_daemon_transfers_verifies_and_restores_a_build_without_holding_it_in_memory` saw a peak of 206 MiB for a build of 64 without the fix. Also `placement_reserves_memory_for_the_daemon_and_for_refills` and `an_interrupted_upload_leaves_no_file`.
