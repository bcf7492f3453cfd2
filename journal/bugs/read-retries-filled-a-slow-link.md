# Repeated reads filled a slow link

Found by a model tester of the network path. With 4,096 open reads on 50 Mbit/s, thousands failed although every member was healthy.

## Cause

A timer repeated each unanswered request, and each copy got a whole answer, which queued behind the first.

## Fix

When the timer expires, the writer sends the member an empty `Write`. It repeats the request only after that is acknowledged, because a link keeps its order. Batches of up to 4 sectors keep the timer.

Cost: a lost request of a larger batch takes one more round trip. Reads whose shards need more than `read_timeout` on the link still fail.

## Test

`reads_that_fit_their_timeout_on_a_slow_link_get_one_answer_per_member`: 2,717 replies before, and at most 312 now.
