# `status` missed a firewall in front of a moved slot's voter

**Found by** a model tester of the fixes to planned work.

**How it showed.** During an unfinished move, a firewall closed the enclave ports of the source. `status` counted the voter as healthy, and `check-restart` overstated the margin by 1.

**Cause.** Hosts probed only the addresses in the layout, which names the move's target.

**Fix.** When a report shows a voter at an address that the layout omits, the collector sends the other hosts `ProbePeer`, concurrently with the open status requests. The request names a host and ports, not an address, so the status key cannot direct a probe outside `hosts.toml`. Remembering earlier layouts on each host was rejected, because a daemon restart would forget them.

**Test.** `a_moved_voter_behind_a_firewall_counts_as_down`.

**Cost.** During a move, each status sends one more request per host, and metrics use no cached reports. Hosts of earlier releases do not know the request, so at least one peer must be upgraded.
