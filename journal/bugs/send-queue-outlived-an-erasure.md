# A member's send queue kept shards after `wait_erased`

**Found by** a model tester that read the code, and then searched an enclave's memory.

**Cause.** Since sessions are shared, replies wait for a full socket as plaintext records. A peer fetched shards, stopped reading and was replaced. No erasure waits for that peer, so its replies stayed in a current member while the session lived: 5 s after a pause, and without a limit while frames arrive. A fenced signer has the same effect. No read returns these shards.

**Fix.** A member wipes its backlog between the last message of a segment and the first of the next. A receiver that knows the new record refuses those messages anyway.

**Test.** `erasure_covers_the_queue_for_a_replaced_member_that_does_not_read`.

## Within one segment

A reply could also wait for a candidate, or for a member that acknowledges the discard on another connection.

| option | verdict |
|---|---|
| Drop the queued replies at every write, or those that list its sector | No. Hot sectors would starve a refill on a slow link |
| Encrypt the queue | No. The key would be in the same memory |
| Hold `stable` until the queues are empty | No. A busy decoder's queues may never be, and spares would pile up during every refill |
| **Hold `stable` at the oldest queued reply's version, and wipe the queues if that blocks for 3 s** | Chosen. The hold trails by the queue's latency, and costs nothing while the sockets take everything |

The hold starts when the reply is made, because a write in the same batch would otherwise be reported before the transport has seen the reply.

**Tests.** `erasure_covers_the_queue_for_a_candidate_that_does_not_read` on real processes, and `erasure_waits_until_a_queued_reply_is_sent_or_wiped`.
