# `move` waited for a healed slot that could not return

**Found by** a model tester of the fixes to planned work.

**How it showed.** A slot voted on a standby because its own port was taken. Each `move --from` the standby's host timed out.

**Cause.** The command expected a slot to return whenever its own host answered and was not drained.

**Fix.** It also moves the slot if that host keeps failing to start it, or if the standby's host cannot connect to the slot's address.

**Test.** `a_move_includes_a_healed_slot_whose_own_host_cannot_start_it` and `a_move_includes_a_healed_slot_whose_own_host_is_behind_a_firewall`.

**Cost.** A slot also moves if its host has just booted and does not listen on that address yet.
