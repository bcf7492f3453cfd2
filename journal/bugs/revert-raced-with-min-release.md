# A revert that raced with the end of its upgrade left a retired build in the layout

**Found by** a model tester of planned work.

**How it showed.** One operator finished an upgrade while another reverted it. `min_release` rose, and the layout gave slot 0 the older build. After that member crashed, nothing could fill the slot.

**Cause.** The layout and `min_release` are decided separately, and each command looked at the other only at its start.

**Fix.** Each command now checks the other's state at every step. When it ends, also with an error, it gives any slot with a retired build an admitted one, so whichever ends later repairs the layout.

That left a gap if the later command was killed in between. So `upgrade` now commits `min_release` to the layout before it sends the first order, and a revert checks the base of each of its generations. Older hosts drop the field, but keep the signed copy, from which it is restored. The repair stays for a race with a command of 0.4.0, which ignores the field.

**Cost.** One more generation per upgrade. An upgrade that fails after that generation cannot be reverted, even if no array has taken the order yet. The check for a signer of 0.3.0 comes first.

**Tests.** `a_revert_that_races_with_the_end_of_its_upgrade_leaves_no_retired_build_in_the_layout` and `a_revert_is_refused_before_the_arrays_get_the_order_that_retires_its_build`. `a_killed_revert_beside_an_upgrade_of_release_4_leaves_no_retired_build_in_the_layout` shows what remains, and is expected to fail.
