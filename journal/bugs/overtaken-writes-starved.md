# The discard of a hot sector starved

Found by a model tester, in the first fix of [late writes](timed-out-write-undid-a-later-one.md). No release has it. Beside another client's 200 updates/s of one sector, a busy Python process's `discard` failed after 10 s. With the package of 0.4.0, 40% of 8 threads' writes of one sector failed.

**Cause.** The server refused every unconditional write after one with a newer ticket. A retry needs a round trip for its ticket, and a client that is slower than the other one loses that race every time. I had assumed that the newest ticket always wins soon, and that clients retry.

**Fix.** Newer writes [wait for the retry](../write-order-over-grpc.md). The package of 0.4.0 still sees the refusal, which is retryable.

**Tests.** `a_newer_write_waits_for_a_reserved_retry` and `test_concurrent_unconditional_writes_of_one_sector_all_succeed`.
