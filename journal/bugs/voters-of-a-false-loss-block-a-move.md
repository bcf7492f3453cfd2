# Voters that return from a false loss block `move`

**Open. Found by** a model tester of the operator's commands. `3f0c260` has it too.

**How it showed.** `upgrade` to release 2 ran beside a [false `lost`](replacement-machines-reported-a-loss.md), and the cut-off machines returned. `status` exited 0, but a `move` of another host timed out (3 of 3 runs), as did an `upgrade` to release 3 (2 of 2). No data was lost.

**Cause.** `upgrade_blank_slots` gave four slots release 2, and their voters returned with release 1. `iter_replaceable` allows one unsettled slot per array, and `select_unnamed_voters` settles them only in an `upgrade` to release 2.

**Workaround.** Run the first `upgrade` again. No fix was attempted.

**Test.** `a_move_proceeds_beside_voters_that_returned_after_an_upgrade_of_their_slots` gives mock hosts the resulting state, and is expected to fail.
