# A paused NBD client that had half-closed its socket blocked other clients' writes

Found by a model tester of the connectors, on real processes. A client sent large reads, a write and a disconnect, shut down its sending side, and was paused. Another client's write to the same bytes then waited for as long as the pause lasted.

## Cause

A regression of the fix in [nbd-unread-write-overwrote-a-later-one.md](nbd-unread-write-overwrote-a-later-one.md). The requests of a closed socket take their positions in the write order at once, and then wait for the connection's budget. Unsent replies held all of that budget, so a write with a position never ran.

## Fix

A write that has a position waits for no reply. The writes of a closed socket run before its reads, from a second budget, which they return when they have executed.

Cost: a closed connection can hold 64 MiB instead of 32.

## Test

`a_half_closed_client_that_takes_no_replies_does_not_block_other_writes` timed out before the fix. The tester's script was lost, so it was not run again.
