# Calls that expired in the mailbox gave no estimate (partly open)

A model tester's overload with deadlines of 50 ms collapsed in 2 of 12 runs. With 300,000 calls/s on two or three starved CPUs it repeats: for seconds no call succeeded, none was refused at once, and each failed after 0.3 to 1 s.

**Cause.** Once the volume's thread was 50 ms behind, every call expired before it became an operation. Only operations were samples, so the estimate expired, and the callers admitted everything. A thread that cannot even refuse calls as fast as they come never caught up.

**Fix.** Such a call is a sample (`calls_that_all_expire_in_the_mailbox_make_the_callers_refuse`).

## What stays open

The machine had a load of 160 to 290 on 32 vCPUs. A cell is the goodput with deadlines as a share of that without, for each run.

| version | 6 CPUs | 2 or 3 CPUs |
|---|---|---|
| before | 0, 0, 86% | 0, 22% |
| **with the fix** | not run | 54, 64, 50, 35, 15% |
| that, and an estimate that lasts 500 ms instead of 100 | | 28, 20, 39, 22% |
| that fix, and the rate of successes alone once half of the samples have expired | | 57, 23, 33% |

The last two were not kept. Bursts of 15,000 to 60,000 calls per second still get in and expire. The likely cause is a scheduling delay that exceeds the deadline: the calls of a silent array are no samples, and the first window after it has no estimate. An idle machine was not measured again.

In virtual time, a stall of 60 ms in every 200 leaves 87%, because the link still carries the calls that it has made expire. If the overload begins within a stall, its first 2 s keep 51%. `an_overload_with_deadlines_keeps_its_goodput_between_short_stalls` has the first case, and is expected to fail.
