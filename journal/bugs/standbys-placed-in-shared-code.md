# Standbys were placed beyond the memory limit

**Found by** a model tester of the operator's tools.

**How it showed.** `create` planned 263 to 271 MiB on hosts with a limit of 248. Healing a dead host then caused 2 OOM kills on healthy ones.

**Cause.** Commands added each member's resident memory to the available memory. That counts the shared code once per member, although the available memory never excluded it.

**Fix.** The daemon reports its capacity, with anonymous memory only. For a daemon of an earlier release, commands subtract 8 MiB of code from each member.

**Cost.** Hosts with little room get fewer standbys. Existing standbys stay until `assign-standbys` runs.

**Test.** `the_shared_code_of_members_is_no_room_for_standbys`.
