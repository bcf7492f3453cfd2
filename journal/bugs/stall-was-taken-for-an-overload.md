# A stall was taken for an overload

On 13 machines, the signer's traffic stalled for up to 400 ms every 2 s. Two of three runs at 20,000 updates/s refused 150 and 1,486 calls as `Overloaded`, although their timeout was 5 s.

## Schedule

`a_stall_that_lets_a_few_answers_through_refuses_no_call` runs in virtual time. The link stalls for 240 ms and then four times for 40 ms, and passes answers for 1 ms after each. Three such stalls refused 7,410 calls.
The real runs were not traced, so this cause is inferred from that reproduction.

## Cause

The [delay estimate](../overload.md) already ignored a complete stall, because its first window begins with the first answer. But the few answers that pass during a stall look like a slow link: 16 calls in 40 ms are 2.5 ms per call, and 8,000 open calls then need 20 s.
The estimate knew nothing of the 20,000 calls per second that had succeeded just before.

## Fix

The estimate also has the success rate of about the last second. If that rate would serve a call in time, the call is refused only once calls have really queued for a sixth of its budget, instead of a sixteenth. With the default timeout that is 667 ms instead of 250.
An overload by more calls is refused as early as before, because its recent rate is no higher than its present one.

## Cost

No signer can tell a stall from the beginning of a lasting slowdown, and the calls that it admits meanwhile cannot be taken back. In virtual time, 4,000 writes/s met a link that suddenly served fewer. A cell is the unknown outcomes in the next 20 s.

| share of the budget | stall of 400; 500 ms | 600 writes/s | 400 writes/s | 200 writes/s |
|---|---|--:|--:|--:|
| 1/16, as before | refuses | 0 | 0 | 338 |
| 1/8 | passes; refuses | 0 | 33 | 1,606 |
| **1/6** | passes; passes | 0 | 833 | 2,165 |
| 1/4 | passes; passes | not run | 2,273 | not run |

So a sudden tenfold slowdown now lets a fifth of the first ten seconds' capacity go to calls that time out. Stalls were seen on real machines, and such a slowdown was not.

## Second fix

A longer stall still refused calls, and at 20,000 calls/s the limit of 16,384 open calls did so after 820 ms.

- Doubtful writes now [wait unsent](../overload.md#the-write-window), so admitting them is safe.
- The estimate keeps the peak of the success rate, with a time constant of 20 s. A call that this rate would serve is admitted until calls have queued for three quarters of its budget, which is 3 s by default.
- `max_open_operations` defaults to 65,536.

The same test now has stalls of 1.2 and 2.5 s at 20,000 calls/s. `a_lasting_slowdown_is_refused_like_an_overload` has slowdowns of up to 20 times, without an unknown outcome.

**Cost.** In a lasting slowdown, the calls of the first 3 s are admitted, and most fail without effect after 4 to 5 s. That test therefore bounds late failures from its 20th second, and no longer from its first.
In a lasting overload without deadlines, the queue is four times as long, and its bodies take up to 512 MiB. Give calls a deadline, or lower `max_open_operations`, to keep it short.

## On real processes, and what stays open

With all enclaves paused for 1.8 s at 12,000 updates/s, the old signer refused 5,453 calls, and the new one none in two runs.

A link that fell from 1,000 to 20 Mbit/s at 3,000 updates/s still gave unknown outcomes, within the next 12 s:

| signer | unknown outcomes, in each run |
|---|---|
| before the write window | 6,829 |
| with it | 10,195 |
| **and an array that commits nothing for a window takes only 128 sectors** | 12,455 and 1,788 |
| that, with a commit rate averaged over the round trip too, and the fastest call as the first round trip | 3,046. Not kept, because late failures persisted in virtual time |

The third row's rule ends the case of a slowdown that begins with a stall in virtual time (`a_slowdown_that_begins_with_a_stall_leaves_few_outcomes_unknown`).
A trace of the real link showed commits in bursts, up to 3.7 s apart. The window took one such latency for the round trip, scaled a burst by it, and sent 1,000 writes at once. An idle home's first commit, of 9 s, became its round trip too.
Writes that were sent before the first slow commit cannot be held back at all. `a_slowdown_by_a_factor_of_50_leaves_no_outcome_unknown` shows that, and is expected to fail.
