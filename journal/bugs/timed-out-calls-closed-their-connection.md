# Calls that timed out closed their connection

Found by a model tester. After a stall of `serve` in which over 20 calls of a connection timed out, the server closed it. Other threads' calls failed with 9 s left, and their writes as `OutcomeUnknown`.

**Cause.** The HTTP/2 library takes more than 20 streams that were reset before it accepted them for an attack. After a stall they are all in the socket's buffer.

**Fix.** The limit is 65,536, which is more than that buffer holds. The socket is private to the signer, so the defence protected nothing.

**Test.** `test_calls_that_time_out_in_a_stall_fail_no_other_call`.
