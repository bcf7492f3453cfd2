# A burst of batches blocked the volume's thread past every deadline

A model tester of the library submitted 16,000 batches to a volume with 2,048 lines. A read with a deadline of 50 ms took 1 to 4 s, most of it CPU time of the volume's thread.

## Cause

Each commit of a write-back or a release retried every batch that waited for a line. Timers run only after all events of an iteration, so an iteration took events times waiters.

## Fix

A commit only sets a flag, and the waiters are retried once per iteration. A FIFO queue that stops at its first blocked waiter was rejected, because a batch for a silent home would hold back all others.

Test: `the_events_of_one_iteration_retry_each_waiting_batch_once`, which counted 27,684 retries of 1,000 batches in one iteration before.

## Second fix

The tester's script still measured 250 to 520 ms of CPU time. An iteration admitted 256 calls and retried all waiters, so a call behind the burst waited for 63 such retries.
An iteration now admits as many calls as there are waiters, if that is more. In four runs, the read took 81 to 86 ms.

Cost: while thousands of writes wait for a line, one iteration keeps the thread from its sockets for longer. A deadline can still be late by a few iterations.

Test: `a_burst_of_line_waiters_is_admitted_in_a_logarithmic_number_of_iterations`, which counted 33 iterations for 8,192 batches before.
