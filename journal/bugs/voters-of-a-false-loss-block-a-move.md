# Voters that return from a false loss block `move`

**Found by** a model tester of the operator's commands. `3f0c260` has it too.

**How it showed.** `upgrade` to release 2 ran beside a [false `lost`](replacement-machines-reported-a-loss.md), and the cut-off machines returned. `status` exited 0, but a `move` of another host timed out (3 of 3 runs), as did an `upgrade` to release 3 (2 of 2). No data was lost.

**Cause.** `upgrade_blank_slots` gave four slots release 2, and their voters returned with release 1. `iter_replaceable` allows one unsettled slot per array, and `select_unnamed_voters` settles them only in an `upgrade` to release 2.

**Fix.** `upgrade_blank_slots` existed for enclaves of protocol version 2, and is deleted with them. An upgrade no longer changes a slot of a lost array.

**Test.** `an_upgrade_replaces_the_members_of_the_arrays_beside_a_lost_home`.
