# The order of writes over gRPC

**Problem.** In the library, a write that timed out keeps its position in its sector's queue. Over a socket it can start after its caller's next write, and [undo it](bugs/timed-out-write-undid-a-later-one.md). Users generate their own clients, so the server must prevent that.

| option | why not |
|---|---|
| The Python package revokes its unsettled tickets before each write | It ended the tester's case (0 of 122), but not for another `Volume`, a successor process or a generated client |
| Drop a write whose stream was reset | The reset can be in the next read from the socket, and the later write on another connection |
| Start the calls of a connection in their order | A client reconnects after a failure, which is when outcomes are unknown |
| Refuse an unconditional write if its sector was written after its ticket was issued | It is right for any use of tickets, but refuses the second write of a sector from one `IssueTickets` |
| **Refuse an unconditional write after a write of its sector with a newer ticket** | Chosen |

A conditional write needs no rule: the later write has changed the version. It still counts as the newer write.
Calls of one `Execute` stream start in their order, and its replies return tickets in another order, so the stream's order wins there.

**What it assumes.** A client uses its tickets in the order of their issue. One that takes an older ticket for its later write is not protected; it must revoke the first ticket with a read, as before.

**Costs.** Of concurrent unconditional writes of one sector, the ones with older tickets can be refused as `UNAVAILABLE`, which every client must already retry. The Python package retries by itself. A client with a large store of tickets that shares sectors with other clients must ask for new ones after `is_overtaken`.
The table has 16 bytes per sector, at most 64 MiB, and its pages are touched only by writes. Beyond 4,194,304 sectors, sectors share entries, which can refuse a write needlessly and never admits a late one.
