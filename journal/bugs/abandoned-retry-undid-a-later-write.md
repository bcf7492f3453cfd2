# An abandoned gRPC retry undid a later write

Found by a model tester, in the third fix of [late writes](timed-out-write-undid-a-later-one.md). No release has that fix. A retry with `may_pass_newer_tickets` started after its caller had given it up and had written again, because a proxy delayed its cancellation.

**Cause.** The server guessed from the socket whether the caller still waited.

**Fix.** That option and the guess are gone. Newer writes [wait for the retry](../write-order-over-grpc.md) instead, which has the costs.

**Tests.** `a_retry_whose_cancellation_is_late_undoes_no_later_write`, which was expected to fail, and `a_newer_write_waits_for_a_reserved_retry`. Two tests of the guess went with it.
