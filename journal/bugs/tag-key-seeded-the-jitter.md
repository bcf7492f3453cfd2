# The shard tag key also seeded the timer jitter

Found by a reading of the code. No attack is known.

## Cause

The tag key was the first half of `SHA-256(seed)`, and the same digest was the key of the ChaCha8 generator behind a member's timers and scrub position, which the host observes.
So the tags' secrecy also rested on a generator that was chosen for speed.

## Fix

`derive_key` takes a `KeyPurpose`, and derives with HKDF-SHA256 under its label: shard tags, member jitter, and a writer's sector nonces. All three die with their process, so no format changed.
The other keys are generated independently, or come from the Noise handshake. The placement key is public by design.
The test is `timers_follow_only_the_key_that_is_labelled_for_jitter`, and the mutation is `jitter-from-tag-key`.
