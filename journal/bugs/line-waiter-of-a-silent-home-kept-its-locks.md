# A batch that waited for a line of a silent home kept its locks

**Found by** a model tester of the core, on real processes.

**How it showed.** Four members of home 0 paused under transfers into one sector of home 1. With a timeout of 2 s, 195 of 801 writes of that sector failed, and their error named the cache array.

**Cause.** The silent home reached its quota of lines, so the next transfer waited for one. The scan of the lock queues counted that wait only for a home that [pauses at its spare limit](paused-home-blocked-other-homes.md).

**Fix.** It counts for every silent home.

**Cost.** Such a batch fails as `Unavailable` before its timeout if it delays a call that does not need the home, as documented.

**Test.** `a_batch_that_waits_for_a_line_of_a_silent_home_locks_no_sector_of_another_home`. In the tester's case, all 801 writes succeed within 294 ms.
