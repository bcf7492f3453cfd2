# One-way links between a home's members passed a standby's peer check

**Found by** a model tester of mixed releases, on real processes, also with members of one release.

**How it showed.** Each host dropped the others' packets to the home's port. A standby attached 3 s later and fenced the healthy signer, and neither could read the home. After 30 s, the check held the standby back.

**Cause.** The check counted any message of a peer as an answer, including that peer's own request. It also counted members that still refill, so 9 linked voters and a joiner passed it.

**Fix.** The check sends `Probe`, which every release answers, and counts only a voter's `ProbeReply`. A `Status` reply would not show a round trip, because members also send it unasked.

**Tests.** `a_standby_does_not_fence_the_user_of_a_home_with_one_way_links` and `a_standby_does_not_fence_the_user_of_a_home_that_links_only_nine_voters_and_a_joiner`. `one_way_links_in_a_home_do_not_block_the_successor_of_a_hung_signer` and `slow_links_in_a_home_do_not_hold_a_standby_back` guard the takeover.

**Cost.** `lacks_quorum`, which permits a takeover, is unchanged. If no member has round trips with a read quorum of voters, but all except 3 hear that many members, even a hung signer must be stopped before a takeover.

**Limit.** One member's confirmation suffices, and a member of `3f0c260` still gives it on one-way links.
