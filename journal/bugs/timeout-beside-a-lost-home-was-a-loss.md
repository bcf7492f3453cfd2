# A readable sector's timeout was reported as a loss

**Found by** a model tester, on real processes, in 3 of 3 runs. Release 0.4.0 has it too.

**How it showed.** A sector of a lost home had a cache line. Its read timed out in a 150 ms pause of the cache array, and failed as `Lost`, which is not retryable. An online migration with that home's sectors in `discarded_sectors` then gave up 100 intact ones, and succeeded.

**Cause.** A timeout took the first reported cause among the cache array and the sectors' homes. The cache array is reported only after 4 s. The migration also [remembered the failed read](online-migration-overwrote-the-only-copy.md).

**Fix.** Admission and the timeout share one rule for which homes a call needs. A call that only waits for another's lock is not failed with the loss of that one's home either.

**Cost.** None.

**Test.** `the_timeout_of_a_read_that_needs_no_home_is_no_loss`.
