# `wait_erased` could return while another signer thread held the old value

Found by reading, not reproduced.

**Cause.** The signer wipes a replaced value outside the volume's lock, on whichever thread was handed it. If that thread was descheduled, another one could complete `wait_erased` first.
The old plaintext then stayed in the signer's memory until the first thread ran. No member held it.

**First attempt.** An erasure emptied every worker's inbox. That missed what a worker had already taken, and a read result on its way to a dropped future.

**Fix.** Every batch of results holds a reference to a barrier, and an erasure completes when the last reference to its barrier and to all earlier ones is dropped (`driver/erasure_barrier.rs`, with a unit test).
