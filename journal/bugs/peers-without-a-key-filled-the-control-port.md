# Peers without a key could fill the control port

Found by a model, by reading. Reproduced: with 100 idle connections before each attempt, `status` did not succeed in 120 s.

## Cause

The listener closed every connection beyond 64, whoever held those. A partial write also restarted the write timeout, so by reading, a peer that read a long key chain slowly could outlast the 5 s.

## Fix

At the limit, a new connection replaces the oldest unauthenticated one of the address that has the most. The listener joins that thread first, so the threads stay bounded. Each write uses the time that remains.

The replies before authentication do not amplify: a connection gets one handshake message, one hello of at most 256 KiB and one refusal.

A flood from the operator's own address, or from 64 addresses, still wins if it opens 64 connections within one handshake.
No eviction rule prevents that. Until the caller has answered the host's fresh challenge, a replay of its bytes from its address looks the same, so with bounded connections enough replays displace it. Whoever can send from that address on the path can also drop the connection.
A new handshake could: the caller would sign a stateless, single-use challenge from an earlier connection, and send that as its first bytes. That is left to try.

## Test

`connections_without_a_key_do_not_lock_out_an_operator` and `eviction_takes_the_busiest_address_first_and_no_authenticated_connection`. The write timeout has no test.

`a_handshake_outlasts_a_flood_from_its_own_address` is expected to fail.
