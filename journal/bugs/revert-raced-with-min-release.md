# A revert that raced with the end of its upgrade left a retired build in the layout

**Found by** a model tester of planned work.

**How it showed.** One operator finished an upgrade while another reverted it. `min_release` rose, and the layout gave slot 0 the older build. After that member crashed, nothing could fill the slot.

**Cause.** The layout and `min_release` are decided separately, and each command looked at the other only at its start.

**Fix.** Each command now checks the other's state at every step. When it ends, also with an error, it gives any slot with a retired build an admitted one, so whichever ends later repairs the layout.

If the later command is killed in between, the next `upgrade` with the new build repairs it. Deciding `min_release` in the layout would close that gap, but hosts of the previous release drop unknown fields.

**Test.** `a_revert_that_races_with_the_end_of_its_upgrade_leaves_no_retired_build_in_the_layout`.
