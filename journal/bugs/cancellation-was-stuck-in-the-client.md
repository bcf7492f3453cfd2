# A cancelled write undid a later discard

Found by a model tester, in the second fix of [late writes](timed-out-write-undid-a-later-one.md). No release has that fix. With a stock client, two connections and a stall of the server, a cancelled write undid an acknowledged discard in 21 of 30 rounds.

**Cause.** The server started an overtaken write once it had read all that its socket held. I had assumed that a cancellation is then among it. With a full socket, it was still in the client.

**Fix.** An overtaken write is refused again. [The design](../write-order-over-grpc.md) has the costs.

**Test.** `a_late_unconditional_write_replaces_no_write_with_a_newer_ticket`, whose late write has no cancellation at all.
