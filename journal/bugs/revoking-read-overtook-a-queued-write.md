# A read that revoked a ticket overtook its queued write

**Found by** a model tester, from the code.

**Schedule.** A write through `serve` waits inside the volume: for its sector's lock, a load, a free line or a home. Its client gets an unknown outcome meanwhile, because a proxy repeats the request, the connection breaks or the call is cancelled. The client reads the sector with the ticket in `revoked_tickets`.

**Effect.** The read returned the old value, and the write committed afterwards. A client that took the read for the outcome could pay again. `update` was safe, because its write is conditional.

**Cause.** The server only ordered the read's submission behind the write's. But the library's read takes no lock. Its own `OutcomeUnknown` comes only after a write is sent, so the library has no such case.

| fix | verdict |
|---|---|
| The revoking read takes the sector's lock, as a tentative one does | It settles only its own sector, and a client drops a ticket after any read |
| It takes the lock of the write's sector | A silent home then fails every read of that client |
| **It waits for the write's result** | Chosen. The wait ends with the write's timeout. Each write costs a map entry and a shared future |

**Test.** `a_read_that_revokes_a_queued_write_waits_for_its_outcome`.
