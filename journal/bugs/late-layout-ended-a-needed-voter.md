# A host that learned a layout late ended a needed voter

Found by filling a host's disk during an upgrade, and by pausing a host during `move --dead`.

1. The command checked that the array could spare the member, and published a layout that one host did not apply.
2. The command failed. Later another host went down, which left 10 voters.
3. The first host fetched the layout from a peer and killed its member: the fourth loss.

The layout now carries a margin, and the member ends only when its array grants that ([planned-work.md](../planned-work.md)).
The tests are `failed_upgrade_restarts_member_later` and `a_host_that_learns_a_layout_late_does_not_cause_a_fourth_loss`.
