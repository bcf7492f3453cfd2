# One-way links between a home's members pass a standby's peer check

**Found by** a model tester of mixed releases, on real processes, also with all members of this release.

**How it showed.** Each host dropped the others' packets to the home's port. A standby attached 3 s later and fenced the healthy signer, and neither could read the home. After 30 s, the check held the standby back.

**Cause**, by reading. `guess_has_quorum_since` counts any message of a peer as an answer, including that peer's own `Status` request.

**Open.** No fix has been tried. The next step is to count only `Status` replies for this check.

**Test.** `a_standby_does_not_fence_the_user_of_a_home_with_one_way_links` is expected to fail.
