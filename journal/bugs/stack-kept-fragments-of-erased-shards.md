# An enclave's stack kept fragments of erased shards

**Found by** the memory scan `wait_erased_leaves_no_shard_in_any_member_under_load`, which began to fail in every run after unrelated changes.

**How it showed.** After `wait_erased`, up to 8 of 13 members held a fragment of an erased shard. The two that were located were about 33 KB deep in the stack.

**Cause.** Nothing wiped the stack, so a fragment lasted until a later call happened to overwrite it. The change that ended this was not identified.

**Fix.** The event loop calls `zeroize_stack` for 64 KiB after each iteration, control requests included.

**Failed attempt.** A wipe before the control requests left a fragment in 6 of 48 runs, probably spilled from a register. With the wipe after them, 2 of 102 failed, both on the proposer. The member itself lives on the stack, so its open proposal and catch-up request are now boxed.

**Cost.** One fill of 64 KiB per iteration. A deeper frame is not wiped.

**Test.** The same scan, unchanged.

## Registers, and the signer

A model tester found fragments of 32 bytes in the signer, in 5 of 12 scans after `wait_erased`. No thread of the signer wiped its stack, and no thread at all its vector registers, which hold up to 2 KiB.

On x86-64 the wipe now clears those registers first. The signer's volume, home and sender threads wipe before they sleep, and every 1 ms while they poll. `wait_erased` does not wait for that.

The tester's script then found fragments in 0 of 23 scans of the signer, against 6 of 23 before.

**Cost.** One fill of 64 KiB per sleep, and that much resident stack per thread. Its effect on latency was not measured.

**Tests.** `the_wipe_of_an_iteration_clears_the_vector_registers` and `a_sleeping_thread_has_wiped_the_frames_of_its_jobs`.

## Open

Rust promises neither a frame's depth nor the value of [unused bytes](queue-kept-fragments-of-an-ended-member.md), and a live frame cannot be wiped. So only the scans show that a given build leaves nothing.
Wiping the whole stack would be 32 times the work in every iteration, and a stack as small as the wipe would turn a deep call into a crash. `the_wipe_reaches_a_frame_of_any_depth` is expected to fail. The general registers are not wiped.
