# Waiting erasures made an idle volume refuse other calls

**Found by** a model tester of the clients. One member was paused, and 200 callers repeated `wait_erased`, which timed out as documented. 84% of 50 updates per second, with a timeout of 1 s, then failed as `Overloaded`.

**Cause.** A call that misses its deadline is a sample of the backlog, unless its array is stalled. One late member stalls no array, but an erasure waits for every member. So each erasure's whole timeout counted as queue delay.

**Fix.** An erasure that waits for `stable` is no sample, as a successful one never was. It still counts as an open call. The estimate divides by the same count, and refuses nothing until other calls have really queued.

**Cost.** None. `max_open_operations` still limits the erasures.

**Test.** `erasures_that_wait_for_a_paused_member_are_no_backlog`, which had 397 refusals of 500 calls.
