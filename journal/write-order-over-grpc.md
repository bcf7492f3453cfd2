# The order of writes over gRPC

**Problem.** In the library, a write that timed out keeps its position in its sector's queue. Over a socket it can start after its caller's next write, and [undo it](bugs/timed-out-write-undid-a-later-one.md). Users generate their own clients, so the server must prevent that.

A conditional write needs no rule, because the later write has changed the version. An unconditional write is **overtaken** if a write of one of its sectors with a newer ticket has started. Calls of one `Execute` stream start in their order, and its replies return tickets in another order, so a stream does not overtake itself.

| option | why not |
|---|---|
| Only the Python package revokes its unsettled tickets before a write | It ended the tester's case (0 of 122), but not for another `Volume`, a successor process or a generated client. It is kept as well, because it holds behind a proxy |
| Start the calls of a connection in their order | A client reconnects after a failure, which is when outcomes are unknown |
| Refuse a write if its sector was written after its ticket was issued | It refuses the second write of a sector from one `IssueTickets` |
| Refuse every overtaken write | My first fix, and the only one that needs no knowledge of the caller. It [starved the discard of a hot sector](bugs/overtaken-writes-starved.md) |
| Order only the writes of one client id | Existing clients send none, and a successor process has another |
| Start an overtaken write if its caller still waits | My second fix. A cancellation can be stuck in the client behind a full socket, and [undid 21 of 30 discards](bugs/cancellation-was-stuck-in-the-client.md) |
| An HTTP/2 ping before an overtaken write | Its answer would follow the cancellation, but the server's library offers none |
| Refuse every overtaken write, and let its retry pass while its caller seems to wait | My third fix. A proxy can delay the retry's cancellation, so it [undid a later write](bugs/abandoned-retry-undid-a-later-write.md) unless the client revoked it |
| **Refuse every overtaken write, and make newer writes wait for its retry** | Chosen. No write ever passes a newer ticket, so safety needs no knowledge of the caller |

## The retry

The refusal has a new ticket. If the write has `retry_reservation_us`, each write of its sectors with a still newer ticket waits until the retry has started, or for that time. So retries start in the order of their tickets, and a retry that comes too late is refused again. The Python package asks for 20 ms, and for four times as long after each refusal, up to the server's limit of 1 s.

A write must still be revoked by a read if the client uses an older ticket for the later write.

## Costs

Of concurrent unconditional writes of one sector, those with older tickets are refused once, and take one more round trip, for which the sector's other writes wait. If the retry never comes, they wait for the whole reservation. The package of 0.4.0 does not retry: 40% of 8 threads' writes of one sector failed.
The table has 16 bytes per sector, at most 64 MiB, and its pages are touched only by writes. Beyond 4,194,304 sectors, sectors share entries, which can only cause a needless refusal.
