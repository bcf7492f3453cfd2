# A voter that had refused a candidate voided each of its promises

Found by the simulator, with seed 9153641 on 8c250e52: 1,000 seals in 30 s, and no swap. Fixed.

A promise is a reason to seal for every voter, because only the next record releases the candidate. A voter that had refused the candidate had no swap to wait for, so its probe ended first, and its record changed nothing.
In the seed two candidates had split the voters. An incumbent that only one voter hears has the same effect.

Such a voter now waits `status_timeout` first.

Test: `a_voter_that_refuses_a_standby_does_not_void_its_promise`.
