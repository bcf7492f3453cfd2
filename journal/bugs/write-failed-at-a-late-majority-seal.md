# A write failed at a late majority seal

**Open, and not traced.** The simulator found it with seed 27021189821, on which release 0.4.0 fails too.

After the faults had ended, a home of 5 slots reported a majority seal, and an open write failed with `OutcomeUnknown`. The oracle expects every call to succeed then. No answer was wrong.
It is not known whether the seal was needless, or the oracle should excuse it.

`a_write_succeeds_if_its_home_seals_after_the_faults_have_ended` runs that seed, and is expected to fail.
