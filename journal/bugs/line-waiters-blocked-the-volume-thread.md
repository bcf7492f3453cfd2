# A burst of batches blocked the volume's thread past every deadline

A model tester of the library submitted 16,000 batches to a volume with 2,048 lines. A read with a deadline of 50 ms took 1 to 4 s, most of it CPU time of the volume's thread.

## Cause

Each commit of a write-back or a release retried every batch that waited for a line. Timers run only after all events of an iteration, so an iteration took events times waiters.

## Fix

A commit only sets a flag, and the waiters are retried once per iteration. A FIFO queue that stops at its first blocked waiter was rejected, because a batch for a silent home would hold back all others.

Test: `the_events_of_one_iteration_retry_each_waiting_batch_once`, which counted 27,684 retries of 1,000 batches in one iteration before.
