# `wait_erased` timed out during a throttled migration

Found by a model tester of the signer, without a fault. At 100 sectors per second, 200 to 400 of 600 deletions failed as `Unavailable`.

The copy took at most one batch of erasures per batch, and looked at their results only after the next pause, which is up to 1 s.
It now takes up to a window of them every 20 ms of each pause. Cost: their sectors do not count toward `max_sectors_per_second`.

The test is `wait_erased_does_not_wait_for_the_batches_of_a_throttled_copy`.
