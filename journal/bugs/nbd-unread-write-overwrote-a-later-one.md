# Unread writes of a closed NBD connection overwrote a later one, or were dropped

A model tester of the connectors paused the server for 0.1 s. The client closed a connection with 24 unread writes, and wrote newer data on another. The old data won in 37 to 40 of 40 rounds.
The same tester once saw the opposite: a write that was sent before `NBD_CMD_DISC` and a close never ran.

## Cause

The server read its sockets in any order, so a closed socket's requests could be admitted after newer ones.
Its one defense dropped every request that had waited for the budget once the socket was closed. It could not see the `NBD_CMD_DISC` behind that request.

## Fix

A write takes its position only after every closed connection has been read to its end. A closed connection is read without waiting for its budget, so this wait is short even during an outage.
The server then knows how the input ended. After `NBD_CMD_DISC` the requests finish, and after a bare close they stop.

Dropping all requests of a closed socket is simpler, but breaks the specification for an orderly disconnect. Waiting until the closed connection has finished would let one long trim block every client.

`unread_writes_of_a_closed_connection_do_not_overwrite_a_later_write` and `writes_before_an_orderly_disconnect_finish_and_precede_later_ones` fail without the fix. The tester's script loses 0 of 40 rounds.

## What the first fix missed

A model tester of this fix found two faults in it.

- With the server paused, two connections each wrote and shut down their sending side. The tie went to the older connection, so an acknowledged, later write could be overwritten.
  The kernel does not record the order of the closes, so the younger connection's overlapping writes are now refused (`of_two_half_closed_connections_only_the_write_that_stays_is_acknowledged`).
  If both are fully closed, neither write is acknowledged, and the older connection still runs first.
- A half-closed client that took no replies during its handshake blocked all writes for 30 s. It is now closed after 100 ms (`a_half_closed_client_that_stalls_its_handshake_does_not_block_other_writes`).

## Cost

One `poll` call per write and other connection. A write that arrives just after a close can wait 10 ms. A closed connection can hold its socket buffer's contents beyond its budget.
