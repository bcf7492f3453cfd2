# An idle NBD server stopped after a pause of its own process

A model tester paused the server for 2 s while an ownership check was open. It blamed the cache array, whose answers had arrived after 0.3 s.

**Cause.** `wait_fenced` excluded only a pause between checks. After SIGCONT the poll returns without events, so the waiter expired before the answers were read.

**Fix.** While a check is open, the volume thread wakes every 200 ms, and a gap of over twice that does not count. From the code, a waiter could also expire during the wipe that follows an online cutover. It now moves to the successor at the hand-over.

**Cost.** The timeout counts only the time in which the process runs.

**Test.** `a_pause_of_the_process_does_not_count_toward_an_open_check`.
