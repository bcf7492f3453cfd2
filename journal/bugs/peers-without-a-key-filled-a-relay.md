# Peers without a key could fill a relay

Found by a model, by reading. Reproduced: after 32 idle connections, the relay reset each new one. Each could also hold 4,096 of the host's descriptors, and stay for good by opening a stream every few seconds.

## Cause

A relay has no key, and took any open stream as a sign of a signer.

## Fix

A member sends a sealed frame only after the client has completed the handshake, and a frame's kind is cleartext. The relay takes the first such frame as the authentication. Until then, a connection has 5 s, 1,024 streams and 1 MiB of input, and the listener may evict it. No format changes, so signers of earlier releases qualify too.

## Test

`peers_without_a_key_neither_fill_a_relay_nor_keep_its_connections` and `an_unauthenticated_connection_opens_at_most_1024_streams`. The mock member of the other stream tests now sends a sealed frame first, so that they still reach their own limits.
