# The default timeout began late, and ended late

In a model tester's record at full size, 16,349 calls returned after their timeout. That is all but 35 of the calls that could be open, and the checker's own sleep of 20 ms took 3.6 s at about that time. So one stall of the process is the likely trigger. That run was not repeated.

**Causes.** Reading the code found two ways in which a call outlived `operation_timeout` while the volume's thread was running:

1. The timeout began when that thread took the call. After a stall of 3.6 s, each call in its mailbox got another 5 s.
2. The thread looked for expired calls 16 times per timeout, so one could be 312 ms late.

**Fix.** The wait for the thread counts toward the timeout. Each scan puts the deadlines before the next one into the timer queue, which a healthy call never reaches.
A call that expired also searched its lock queues from the front, which was quadratic for short deadlines behind a long queue. It now uses a binary search.

No call can return while its process has no CPU.

**Test.** `the_default_timeout_is_exact_and_includes_the_wait_for_the_volume_thread`.
