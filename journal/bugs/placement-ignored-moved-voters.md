# Placement put a fourth voter in a failure domain

**Found by** a model tester of planned work.

**How it showed.** The target of a `move` died, so its source kept 3 voters while the layout listed 2. A later `move --dead` gave that host a fourth. `status` succeeded, and the host's reboot lost the array.

**Cause.** The layout names the target when a handover begins. Placement of members and of standbys counted the layout.

**Fix.** Each array's status has `SlotHosts`: for each slot its layout host, every host that reports an enclave for it that is not yet replaced, and, while no host reports the listed member, each silent host that could have it.
`charge_domains` counts a slot once in each domain of those hosts, for placement, margins, drains and `status`, which fails for a domain above the limit.

**Cost.** While several hosts are silent, a slot can count in a domain in which it does not run, and a command then refuses too much.

A layout field with a slot's previous host would be exact. It was rejected because a host of the previous release drops unknown fields, and its copy then differs from the signed one.

**Test.** `a_domain_with_a_moved_voter_gets_neither_a_fourth_slot_nor_a_standby` and `status_fails_while_a_domain_has_more_members_than_an_array_can_lose`.
