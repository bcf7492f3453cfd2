# `move` stopped midway when its steps reordered

**Found by** `a_move_waits_for_the_sessions_of_members_that_their_host_does_not_know`, which failed three times.

**How it showed.** The move was refused midway with "not the 3 in failure domain a". It lost nothing.

**Cause.** On 7 hosts one target gets a third member, which the default margin permits only as an array's last step. Each target belonged to a slot, and the members' later states chose the order of the slots.

**Fix.** An array takes its targets in the order of their placement, whichever slot moves next. Keeping the order of the slots would deadlock: a voter cannot leave while a later slot is down.

**Test.** `a_move_keeps_its_margin_if_a_later_slot_fails_first`. The test that found the bug had been changed to 8 hosts, which hid it, and has its 7 again.
