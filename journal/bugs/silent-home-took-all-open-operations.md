# The writes of a silent home took all open operations

**Found by** a model tester of the core, on real processes.

**How it showed.** Four members of home 0 paused under 8,000 writes/s. 113 of 1,201 reads of home 1 failed as `Overloaded`.

**Cause.** Only a [paused home](paused-home-blocked-other-homes.md) had a limit. A silent one took writes until it was reported unavailable.

**Fix.** After a fifth of `operation_timeout`, the limit of waiting writes covers a silent home too. It also gets no direct write while half of `max_open_operations` are uncommitted there.

**Cost.** Those writes fail as `Unavailable`, although the home might have answered in time.

**Not covered.** The two limits are separate, and that of direct writes is per home. So several silent homes, or direct writes beside batches that wait for lines, can still take all operations until the report.

**Test.** `a_burst_of_writes_to_a_silent_home_refuses_no_call_to_another`.
