# Admission by delay

## Problem

The only limit was 16,384 open calls. At 44,000 updates/s that backlog takes 370 ms, so with a deadline of 50 ms every admitted call expired: five times the sustainable load left 734 updates/s, and at twice the load 56% of the calls ended as `OutcomeUnknown`.

## Options

Only the last row was built. The others failed on paper, or as earlier versions of it in `tests/volume/overload.rs`.

| option | why not, or why |
|---|---|
| Refuse while the oldest call is late, as CoDel does | At ten times the capacity, 250 ms of work enters before the signal |
| Open calls divided by the present rate | An idle volume's rate is the offered one, so it refuses bursts. The calls of a silent home count as a backlog |
| Latency divided by the open calls | After a stall it refuses calls that the draining backlog would serve |
| **The lower of the last two, once calls have really queued** | Each errs in the case that the other gets right. Callers read four atomics, and refuse on their own thread |

A second check, before a write is sent, turns what the first lets through into a refusal instead of an unknown outcome.

## Wrong guesses

- That a window should last one turnover of the backlog. At ten times the load the first estimate then came after 220 ms of work had entered. That run had 9,917 unknown outcomes for 69,941 successes. Windows now have 16 successes, and each call records how many were open at its start.
- That the last commit's latency predicts the next. It lags a growing queue, so it is scaled by the queue's length, but at most twice, or a stall would be extrapolated.

## Measurements

32 vCPUs of AMD EPYC, of which 13 hosts and the client share 8. 150,000 updates/s are offered to 8 homes, about twice the capacity. Three runs, with 37, 12 and 20 s of stolen CPU time in 2 minutes.

| per second | no deadline | 50 ms |
|---|---|---|
| successes | 73,097, 72,552, 71,576 | 66,470, 68,913, 62,157 |
| `OutcomeUnknown` | 0 | 102, 139, 141: 0.07 to 0.09% of the calls |
| p99 of a refusal | 3 us | 11 to 30 ms, because over 1% come from the second check |

So the goodput is 87 to 95%. Ten times the load has run only in virtual time, where it keeps over 95%.

## Reads on a slow link

4,096 open reads on 50 Mbit/s, for 30 s. Each row adds to the one above, and has one run unless it says otherwise.

| change | succeeded | failed | link bytes per byte read |
|---|---|---|---|
| shared sessions and admission | 34,447 | 711 | 1.33 |
| no hedge while the missing members still deliver, and the quorum with the fewest unanswered sectors | 40,801 | 1,190 | 1.09 |
| a window of batches that shrinks when they queue, two runs | 44,032 and 44,801 | 255 and 0 | 1.05 |
| the first estimate allows for partly delivered batches, three runs | 42,752 to 44,838 | 0 | 1.05 to 1.06 |

Removing the hedges did not end the timeouts. With 17 MB requested at once, the connections got so unequal shares that latencies ranged from 0.1 to 5 s around a mean of 3. The window keeps that backlog in the writer's queue, which has an order.

## The budget

With half of the time as the budget, the slowest successes took 1.5 times the median, and the second check had to refuse the rest. These runs used 12 vCPUs of a shared AMD EPYC for the enclaves, the signer and the generator, with 300,000 loaded sectors, 64 homes, and `update_many` for 2 or 3 s from an idle start. Without deadlines the goodput was 133,000 to 162,000/s. Each cell has two runs.

| offered, deadline | budget | thousand successes/s | p99, ms | late refusals, % of all refusals | `OutcomeUnknown`, % of calls |
|---|---|---|---|---|---|
| 400,000/s, 50 ms | 1/2 | 149, 125 | 43, 48 | 3.5, 3.8 | 0, 0.05 |
| | **1/3** | 150, 136 | 31, 32 | 0.16, 0.08 | 0, 0 |
| | 1/4, one run | 124 | 29 | 0 | 0 |
| 2,000,000/s, 50 ms | 1/2 | 135, 142 | 53, 49 | 1.3, 0.9 | 0.01, 0.04 |
| | **1/3** | 130, 145 | 41, 35 | 0.24, 0.12 | 0.04, 0.01 |
| 400,000/s, 20 ms | 1/2 | 108, 109 | 25, 25 | 14, 12 | 1.0, 1.0 |
| | **1/3** | 108, 113 | 21, 21 | 12, 6 | 0.5, 0.12 |

A smaller budget costs goodput, because a shorter backlog fills smaller batches. It also refuses a burst sooner: with 50 ms, behind 17 ms of work instead of 25. A deadline of 20 ms misses the targets on this machine, where latencies were about 5 ms above the estimate.

Tried and removed: raising the estimate, up to twofold, while over 1% of the admitted writes were refused late. With 20 ms, late refusals went from 51,308 to 34,063 at one rate, and from 24,517 to 34,522 at the other.

## A backlog without successes

On a machine with a load of 60, one run with deadlines fell to 878 updates/s, against 33,501 without. It did not recur, so its cause is inferred: only successes fed the estimate. Once the caller's own task queue is longer than the deadline, no update succeeds, the estimate expires, and every call is admitted and prolongs that queue.
`an_overload_recovers_from_a_backlog_in_which_every_call_misses_its_deadline` shows that state in virtual time. A missed deadline now counts as a sample, unless one of the call's arrays is silent, unavailable or paused.

With both changes, the run of the first table (13 hosts on 8 CPUs, 150,000 `update` calls/s, 50 ms) kept 81, 86 and 93% of the goodput without deadlines, with 0.08, 0.3 and 0.3% `OutcomeUnknown`. One run of the earlier library between those had 82% and 2.2%. The machine's other CPUs were saturated. With the run's own CPUs saturated too, it kept 43%.
So the targets of 90% and 0.1% are not reliably met there, and the successes' p99 stays near the deadline.

On 32 idle vCPUs with 3 million loaded sectors, `update_many` and a deadline of 50 ms, in two runs with the smaller budget alone:

| offered | goodput, % of that without deadlines | p99, ms | late refusals, % | `OutcomeUnknown`, % |
|---|---|---|---|---|
| 700,000/s | 87, 98 of 195,000 and 180,000/s | 27, 27 | 0.10, 0.04 | under 0.001 |
| 3,000,000/s | 86, 84 of 215,000 and 207,000/s | 29, 33 | 0.03, 0.02 | under 0.001 |

So the goodput misses 90% in three of four runs. At the higher rate, 0.1% of the calls also failed without effect under another error.

## A later check

On `33c294e1` and an otherwise idle machine, one run of the overload script had 77,365 updates/s with deadlines and 102,089 without, which is 76%, and fails it. It had passed with a budget of half the deadline. The budget of a third is the likely cause; values between the two were not tried.

## The cause of that failure

**Wrong guess:** the budget. With deadlines of 50, 75 and 150 ms, which are budgets of 17, 25 and 50 ms, the goodput was 75,000, 72,000 and 65,000/s. Without a deadline it was 127,000/s on a fresh volume, and 65,000/s on the next attach. Half of the 8 CPUs were idle.

There were two causes.

1. **One sender thread.** Eight cores got one, and it was fully busy: it encodes and writes everything for the cache array. The run without deadlines came first, when the hot sectors had no line, so its backlog sent them to their homes and past that thread. There is now one sender per two cores. They sleep without a job, and as many poll as before.
2. **A cold read waited 32 ms in the signer.** A home's batch was its share of all open operations. Nine tenths of those were writes to the cache array, so no batch filled, and each waited for its timeout. The calls that followed such a read were the late refusals and the unknown outcomes. The share is now that of the operations that wait for homes.

The script's setup, with 150,000 `update_many` calls offered per second for 3 s. The 8 CPUs were otherwise idle, but the machine's other 20 were saturated, and equal runs differ by 15%. A cell has one value per run.

| configuration | thousand successes/s, no deadline | with 50 ms | `OutcomeUnknown`, % of calls | p99 of a refusal |
|---|---|---|---|---|
| before | 127, 65 | 75, 76, 58 | under 0.01 | 43 to 47 ms |
| 4 senders | 111, 107 | 95 | 0.37 | 47 ms |
| that, and a budget of half | | 80 | 1.9 | 41 ms |
| 4 senders, and no hold at all | | 91 | 0 | 3 us |
| **both changes** | 91, 110, 97 | 99, 101 | 0.015, 0 | 3 us |
| the same at 600,000/s | 86 | 92 | 0 | 1 us |
| that, and a budget of 40% | | 98 | 0.1 | 1 us |

So the budget stays a third.

### What remains

On idle CPUs the script's 150,000 calls/s are no longer an overload: three runs sustained 124,000 to 149,000/s. With 400,000/s offered and the script otherwise unchanged, the goodput with deadlines was this share of that without. The script requires 80%, and the target is 90%.

| homes' send interval | the machine's load average | % in each run |
|---|--:|---|
| 0.5 us per open operation | about 45 | 94, 88, 77 |
| **a third of the queue delay** | about 50 | 75, 84, 90, 74 |
| the same | 140 | 63, 73 |
| that, and direct writes from 512 open writes while calls queue for over 10 ms | 140 | 66, 64, 63, 58 |

**So the goodput target is still missed, and the script fails in some runs.** None of these had an idle machine. In alternating runs on one volume, the second interval gave 100,000, 102,000 and 114,000/s against 91,000, 95,000 and 99,000 for the first, with under 0.01% `OutcomeUnknown`. The last row was not kept.

The CPUs are now the limit: with deadlines 0.9 of 8 are idle. The script's run without deadlines is on a fresh volume, where 16,384 open calls send every write to its home once, in large batches. It had 116,000 and 126,000/s in two sequences whose later runs without deadlines had 85,000 to 113,000.
A deadline of 50 ms allows about 2,000 open calls, which go through the cache array in shorter rounds. In one pair of profiles the enclaves then used 1.65 times the CPU time for 70% of the updates. The remaining levers are their cost per wakeup, and the senders' three copies of each shard.

## An estimate that expired between two batches

The slow link's run failed once in four, with 13 refusals for an estimate of 4.0 s against a real delay of 2.8 s. A trace of the estimate showed two resets in 30 s: one window of fast calls shortened its lifetime to 100 ms, and the next batch came later.
After a reset, the estimate rests on one batch. The lifetime is now at least the mean queue delay, and the next trace had no reset and stayed below 3.3 s. The failure itself did not recur in either run, so this cause is inferred.

## The write window

A stall and a lasting slowdown begin in the same way. To outlast the first, the signer must admit calls for seconds. In the second, those that it has sent time out with an unknown outcome. So it admits them, and keeps them unsent.

The cases are in virtual time: 4,000 writes/s to four homes meet a shared link that suddenly serves 200 to 2,000.

| option | result |
|---|---|
| A window for each array, by its commit latency | The arrays got equal shares, so their queues drifted apart. In a plain overload, 8% of the refusals came late |
| Hold a write if the last commit's rate would not serve it | An array's writes were contiguous on the link, so it looked idle and released them all. Up to 9,408 unknown outcomes in 10 s |
| One window for all arrays, of the commits of 250 ms, oldest write first | 223 to 433 unknown outcomes, because the oldest waiter is always about to time out |
| **That, and a waiter with under 750 ms left is refused** | None, and the link stays full |

The window applies only to an array whose last commit queued for over 100 ms, so it costs a healthy volume two comparisons per write.

Three wrong guesses made the admission oscillate afterwards. The next owner of a sector's lock passed older waiters. The peak rate outlived its stall, so it is now forgotten at a queue of 3 s. In such a queue calls time out, so their latency understates it, and only the rate counts.
