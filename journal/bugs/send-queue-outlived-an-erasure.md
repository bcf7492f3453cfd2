# A member's send queue kept shards after `wait_erased`

**Found by** a model tester that read the code, and then searched an enclave's memory.

**Cause.** Since sessions are shared, replies wait for a full socket as plaintext records. A peer fetched shards, stopped reading and was replaced. No erasure waits for that peer, so its replies stayed in a current member while the session lived: 5 s after a pause, and without a limit while frames arrive. A fenced signer has the same effect. No read returns these shards.

**Fix.** A member wipes its backlog between the last message of a segment and the first of the next. A receiver that knows the new record refuses those messages anyway.

**Not covered, by reading the code.** Within one segment, a reply can wait for a member or a candidate that acknowledges the discard to the signer on another connection. Dropping queued replies at every write would starve a refill on a slow link, so `docs/promises.md` lists this as an exception.

**Test.** `erasure_covers_the_queue_for_a_replaced_member_that_does_not_read`.
