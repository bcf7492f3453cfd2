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
| **Refuse every overtaken write, and let its retry pass** | Chosen. The retry has `may_pass_newer_tickets`, and its client takes on the duty to revoke it |

## The retry

The server still starts it only if its caller seems to wait. A caller that has given up has cancelled the call or closed the connection before it sent the later write. On a Unix socket those bytes are then usually in the server's buffer. So the server notes how many bytes the connection has received, and yields until it has read them. The HTTP/2 library drops a cancelled call at a yield. A connection that has hung up is refused at once.
If a still newer write starts meanwhile, the check repeats. On a quiet connection it passes without another yield, so a hot sector alone cannot starve it. After 1,024 turns it refuses.

A cancellation can be stuck behind a full socket, or in a proxy. So a unary write is also refused if its ticket is older than its timeout: only then can its deadline have passed. The server keeps the time of its tickets to 10 ms, for at least 82 s.

## What remains the client's job

A write must still be revoked by a read if it has `may_pass_newer_tickets`, or if the client uses an older ticket for the later write. The Python package revokes its own, so only a retry that another `Volume` overtakes depends on the checks above.

## Costs

Of concurrent unconditional writes of one sector, those with older tickets are refused once, and take two more round trips. The package of 0.4.0 does not retry: 40% of 8 threads' writes of one sector failed. A retry that is overtaken again takes two system calls and a turn of its worker.
The table has 16 bytes per sector, at most 64 MiB, and its pages are touched only by writes. Beyond 4,194,304 sectors, sectors share entries, which can only cause a needless check.
