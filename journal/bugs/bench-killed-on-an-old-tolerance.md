# `bench --fault pause-then-kill` killed on the tolerance from before the pause

A model tester suspected this from reading. A member that failed during the pause made the three kills a fourth loss.

The last second of the pause now takes a new status. Checking after the resumption was rejected, because the paused members would catch up meanwhile, and the fault would be weaker.
Cost: such a pause lasts at least 1 s. The test is `the_kill_after_a_pause_is_refused_if_another_member_has_failed_since`.
