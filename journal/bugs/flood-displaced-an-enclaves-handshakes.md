# A flood of connections displaced an enclave's handshakes

Found by a model, by reading, and reproduced on the transport. A peer without a key could keep a signer or a member from opening a session.

## Cause

Beyond 32 connections without a session, the oldest closed, whatever it had sent. An iteration accepts 16 connections and reads one, so a flood closed a valid connection before its `Hello` was read.

## Fix

The oldest connection of the key with the most closes, and those without a valid `Hello` count as one key. A connection is read once before it can close, and accepts wait for that.

Cost: during a flood, an enclave accepts about one connection per iteration, and the others wait in the kernel's queue.

A `Hello` is cleartext and can be replayed. Whoever has recorded one can so still displace that node's handshakes, but is on its path, and can drop them anyway.

Test: `a_handshake_outlasts_a_flood_of_junk_and_of_another_nodes_hellos`.
