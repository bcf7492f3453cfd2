# A voter without a hold ended every segment before the swap

**Found by** the simulator, with seed 1300070324: 2,400 records in 30 s, and writes paused at the spare limit.

**Cause.** One voter had reached its limit of candidates with a standby that all others refused, so it had no hold for the filled one. That standby's promise still made it propose. It had no swap to wait for, so it always won, and each record ended the promise.
The seed had a limit of 1. In production it takes 16 other candidates.

**Fix.** A candidate that has begun to fill displaces any that has not.

**Test.** `a_filled_standby_displaces_a_waiting_one_at_the_limit_of_candidates`.
