# Admission counted calls and not sectors

**Found by** a model tester of the limits. At four times the capacity, 5% of the rate of 64-sector updates remained, and an overload of `write_batch` raised the signer from 1.5 to 5.7 GB. With a deadline of 100 ms, nothing succeeded for 6 s while the signer read 100,000 to 240,000 sectors/s for expired calls.

## Causes

1. The limit admitted 16,384 calls of 64 sectors each, which are 4 GiB.
2. `max_open_writes` refused a write only at its send, after its loads and its function.
3. The delay estimate admits every call behind fewer than 64 others. Those were 4,096 sectors, which can take longer than a deadline.
4. Each iteration retried every write that waited for a line, and a newer write could take a line between its release and that retry.
5. To explain a timeout, the volume visited every sector of the owner of each lock. A later model tester let 16,000 such updates time out on a slow link, which blocked the thread for 3 to 4 s of CPU time.

## Fix

- A call has a weight, which is its sectors at the default `max_open_operations`. The limit, the shares of silent homes and the delay estimate count weights. A lower limit still admits 65,536 sectors, so a program that has set one keeps its batches.
- A timeout's explanation visits each owner's distinct homes.
- `write_batch` checks the limit before it copies its bodies.
- At `max_open_writes` a write [waits unsent](../overload.md#the-write-window).
- An iteration takes calls of at most 1,024 sectors, unless more writes wait for a line. Their retry ends after 64 failures. All are retried at an interval of 2 us per waiter, so the waiters of a silent home hold no other back for longer.

## Measurements

Six vCPUs of a machine with a load of over 100, for 13 hosts and the signer; 8 homes and 300,000 sectors. A cell is the goodput as a share of the closed loop's rate just before and after, in one run. Equal runs differ by 15%.

| sectors per call | load | before | after |
|---|---|--:|--:|
| 64, cold updates | 4 times | 85% | 100% |
| 64, with a deadline of 100 ms | 4 times | 9% | 60% |
| 2, cold updates | 4 times | 62% | 90% |
| 64, `write_batch` | 10 times | 16% | 96% |

The starved enclaves limited these runs, so the first row did not show the collapse. With the deadline, the closed loop had a latency of 170 ms, which no admitted call may have.

A later run at ten times the load kept 118% of hot single updates, 96% of cold reads, 102% and 90% of cold updates of 8 and 64 sectors, and 95% of `write_batch`, within 1.1 GB. The case with the deadline kept 71%.

**Cost.** More than 1,024 open batches of 64 sectors are refused, where 16,384 were admitted.

**Tests.** `a_batch_counts_toward_max_open_operations_by_its_sectors`, `an_update_above_the_write_limit_is_refused_before_its_function_runs`, `an_overload_of_cold_batches_keeps_its_goodput`, `the_batches_of_a_silent_home_leave_sectors_for_the_other_homes` and `a_batch_gets_its_reserved_lines_behind_many_waiters_of_a_silent_home`.
