# Repeated reads filled a slow link

Found by a model tester of the network path. With 4,096 open reads on 50 Mbit/s, thousands failed although every member was healthy.

## Cause

A timer repeated each unanswered request, and each copy got a whole answer, which queued behind the first.

## Fix

When the timer expires, the writer sends the member an empty `Write`. It repeats the request only after that is acknowledged, because a link keeps its order. Batches of up to 4 sectors keep the timer.

Cost: a lost request of a larger batch takes one more round trip.

## Test

`reads_that_fit_their_timeout_on_a_slow_link_get_one_answer_per_member`: 2,717 replies before, and at most 312 now.

## Hedging

With that fix alone, one run each of the tester's script, 30 s at 50 Mbit/s:

| open reads | relays | failed | succeeded | link bytes per byte read |
|---|---|---|---|---|
| 512 | no | 0 | 33,769 | 1.30 |
| 2,048 | no | 0; the tester saw 74 to 86% | 33,027 | 1.36; the tester saw 13 to 23 |
| 4,096 | no | 129 | 33,665 | 1.36 |
| 4,096 | yes | 413; the tester saw 3,000 to 8,700 | 33,165 | 1.41 |

The rate no longer falls with the backlog, but at that rate 4,096 reads wait 3.8 s on average, and the slowest exceed 5 s. The bytes suggest that nearly every batch
goes to all 13 members.

A full batch now hedges only once the remaining members could complete its quorum, and the missing answers have had as long again as the others took.
While any batch has been open for 100 ms, one of more than 4 sectors also asks only a read quorum. Cost: such a batch waits longer for a member that has just failed.

Test: `reads_that_fit_their_timeout_only_without_hedging_succeed`.

## Unequal shares

With 4,096 open reads, 11 of 13 runs had timeouts: 128 to 3,905 of about 35,000 reads, mostly whole batches. Three runs with 2,048 had none, nor had three with a timeout of 10 s.
Without hedging, the link carried 1.1 to 1.3 bytes per byte read, and all four runs still had timeouts. Unequal shares of the TCP connections are the suspected cause.
A schedule whose link serves one member at a time did not reproduce it, so no test shows it. That cause was right, and [a window of batches](../overload.md#reads-on-a-slow-link) has ended the timeouts.
