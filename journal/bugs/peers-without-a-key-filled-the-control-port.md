# Peers without a key could fill the control port

Found by a model, by reading. Reproduced: with 100 idle connections before each attempt, `status` did not succeed in 120 s.

## Cause

The listener closed every connection beyond 64, whoever held those. A partial write also restarted the write timeout, so by reading, a peer that read a long key chain slowly could outlast the 5 s.

## Fix

At the limit, a new connection replaces the oldest unauthenticated one of the address that has the most. At most 8 such threads may still be exiting. Each write uses the time that remains.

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

## A saturated accept loop

**Cause.** The loop started one thread and joined another for each connection. A faster flood filled the kernel's queue, which then dropped connections from every caller.

**Fix.** The loop waits for no thread. It accepts up to 64 connections for each thread that it starts, into a queue of at most 2,048. Their class is the address and the length of the first frame, which tells a ticket. The classes take turns, and a full queue drops the oldest connection of the largest. A connection that has sent nothing gets no thread, and at most 64 of those stay.

The table has the runs of `status` that succeeded in 9 s, beside one flooding process on loopback. The daemon had 2 CPUs of a busy machine. Each figure is one run, of a release build before and a development build after.

| the flood's address and first frame | before, at 27,000 to 42,000 connections/s | after, at 22,000 to 24,000 |
|---|---|---|
| another, none | 1 of 5 | 32 of 32 |
| another, an opening | 2 of 6 | 35 of 35 |
| another, a forged ticket | 0 of 5 | 36 of 36 |
| the caller's, none | 3 of 6 | 33 of 33 |
| the caller's, an opening | 1 of 5 | 30 of 30 |
| the caller's, a forged ticket | 0 of 5 | 36 of 36 |
| the caller's, both, from two processes | not run | 2 of 6, at 48,000 |

The flood ran at its full speed in both. It is slower afterwards, presumably because its connections now complete.

**Cost.** A flood holds up to 1/16 of the daemon's descriptors. A connection has 5 s for its first bytes, and then 5 s for the handshake. One that sends nothing no longer counts as refused.

**Tests.** `a_request_succeeds_while_a_flood_saturates_the_accept_loop` passes unchanged. `a_full_queue_keeps_a_ticket_and_serves_it_ahead_of_a_flood` is new. The flood of `a_handshake_outlasts_a_flood_from_its_own_address` now sends a byte, because a silent one evicts nobody.

## Open: forged tickets that share the caller's class

A host has only public keys, so telling a ticket from a forgery costs it a signature check, and the forger nothing. Above the rate of those checks, it must drop tickets unread. That affects a caller if the flood has its address, or more addresses than the queue has entries. A secret that hosts and operators share would make the check cheap, but needs a new control protocol, and only raises the rate.
`a_full_queue_keeps_a_ticket_beside_forged_ones_from_its_own_address` is expected to fail.
