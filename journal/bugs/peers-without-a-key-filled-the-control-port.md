# Peers without a key could fill the control port

Found by a model, by reading. Reproduced: with 100 idle connections before each attempt, `status` did not succeed in 120 s.

## Cause

The listener closed every connection beyond 64, whoever held those. A partial write also restarted the write timeout, so by reading, a peer that read a long key chain slowly could outlast the 5 s.

## Fix

At the limit, a new connection replaces the oldest unauthenticated one of the address that has the most. The listener joins that thread first, so the threads stay bounded. Each write uses the time that remains.

The replies before authentication do not amplify: a connection gets one handshake message, one hello of at most 256 KiB and one refusal.

## A flood from the caller's own address

That rule alone lost to a flood from the operator's address, or from 64 addresses. With about 2,200 connections per second and a round trip of 50 ms, 25 of 30 runs of `status` failed. Now none does.

Until the caller has answered the host's challenge, it looks like any other peer, so its first bytes must show the key. In control protocol 3 they are a ticket: a timestamp and the host's name, signed. The rest is protocol 2.
A ticket can be replayed, so it grants nothing. The listener only spares the first connection of each of the 32 newest tickets, and a replay is older than a new ticket or a copy of it. That needs no table of used tickets, and no clock on the host.

A caller starts with protocol 2, because older hosts count any other first frame as a refused connection, which raises an alert. It sends a ticket only after a close.
A close after the request was sent is ambiguous, so an eviction now ends only the connection's input, and the host answers inside the session that it has not read the request. Only that answer permits a repeat.

Cost: during a flood, a request takes two connections.

No design helps against a peer that saturates the link or the accept queue, or that is on the path and drops the connection. A peer that records tickets from a machine whose clock is ahead can use them against other callers for that long.

## Test

`connections_without_a_key_do_not_lock_out_an_operator`, `eviction_takes_the_busiest_address_first_and_no_authenticated_connection`, `replayed_tickets_displace_no_newer_one_and_leave_half_of_the_connections` and `a_request_whose_response_is_lost_is_not_repeated`.

`a_handshake_outlasts_a_flood_from_its_own_address` asserted that the oldest of 64 identical connections survives, which no rule can ensure. It now floods a real listener in each round trip of every connection of a real caller, and requires that the request runs exactly once.

## Open: a saturated accept loop

Connections that arrive faster than the daemon accepts them fill the kernel's queue, which then drops new ones from every caller. A ticket cannot help, because the daemon reads it only after the accept.

| option | why it was not taken |
|---|---|
| A longer queue, or a faster loop | It only raises the rate that a flood needs, and a longer queue delays every request |
| A limit per address | The daemon learns the address after the accept, and the flood can share the caller's |

Neither was built or measured. `a_request_succeeds_while_a_flood_saturates_the_accept_loop` is expected to fail. To be deterministic, it blocks the threads of the flood's connections instead of outpacing them.
