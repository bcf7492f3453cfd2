# A `hosts.toml` without a host put a fourth member in its domain

**Found by** a model tester of runbooks, on real processes.

**How it showed.** The operator's file lacked a host that had been added later. `move --dead` and `assign-standbys` then placed members and standbys in that host's failure domain, which already had 3. Its loss would have lost the array.

**Cause.** A host that the file did not list counted as a failure domain of its own.

**Fix.** `cluster/unlisted_hosts.rs`: no layout places a member or standby of an array while one of its slots belongs to an unlisted host. The layout does not name the host that a slot was moved from, so a moved member that has a session with a peer, and that no host reports, counts as unlisted too.
`move --dead` of the unlisted host itself still works, because it takes all that host's slots.

**Cost.** Of two dead hosts, the second must stay in the file until the first is moved. While the members of an unfinished `move --dead` still vote, their host's daemon must run before other slots of those arrays move.

**Tests.** `a_domain_with_an_unlisted_host_gets_neither_a_fourth_slot_nor_a_standby`, `a_domain_gets_no_fourth_slot_beside_a_moved_voter_on_an_unlisted_host` and `an_unlisted_dead_host_can_be_given_up`.
