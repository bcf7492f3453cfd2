# A write that timed out undid a later write or discard

Found by a model tester. A Python thread wrote a sector, got `OutcomeUnknownError` during a stall of `serve`, and then wrote or discarded it successfully. Later reads returned the first value in 55 of 589 cases, and in 10 of 88 after `wait_erased`.

**Cause.** The server runs each unary call in its own task, also after the client has given up. The first write's ticket stayed valid unless a read revoked it, so its task could start after the second write.

**Fix.** Once a write of a sector has started, the server refuses an unconditional one with an older ticket. The Python package also revokes its unsettled tickets before a write. [The design](../write-order-over-grpc.md) has the options and the costs.

**Tests.** `a_late_unconditional_write_replaces_no_write_with_a_newer_ticket`, `only_the_same_stream_may_write_a_sector_with_an_older_ticket` and `test_a_write_that_timed_out_undoes_no_later_discard`.
