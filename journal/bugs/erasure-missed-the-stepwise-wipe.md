# `wait_erased` returned while the signer still had the old plaintext

**Found by** a model tester that read the code.

**Cause.** A signer that gives up a resident volume wipes it in steps of 1,024 sectors, because one step would block its thread for seconds. `wait_erased` knew nothing of those values. It could return before their step in two cases:

1. After the fall back to the read cache.
2. After an online migration, where the new volume's thread answers the call while the old one's wipes.

No read returned such a value.

**Fix.** In the first case, the call wipes its own sector's value at once. In the second, the old thread passes on every other call at once, and holds `wait_erased` and `close` until its wipe has ended. Until then calls take one more hop, whose cost was not measured.

**Tests.** `erasure_covers_a_value_that_a_freed_volume_has_yet_to_wipe`, `an_erasure_reaches_the_successor_only_after_the_wipe_of_the_old_volume`.
