# An enclave's stack kept fragments of erased shards

**Found by** the memory scan `wait_erased_leaves_no_shard_in_any_member_under_load`, which began to fail in every run after unrelated changes.

**How it showed.** After `wait_erased`, up to 8 of 13 members held a fragment of an erased shard. The two that were located were about 33 KB deep in the stack.

**Cause.** Nothing wiped the stack, so a fragment lasted until a later call happened to overwrite it. The change that ended this was not identified.

**Fix.** The event loop calls `zeroize_stack` for 64 KiB after each iteration, control requests included.

**Failed attempt.** A wipe before the control requests left a fragment in 6 of 48 runs, probably spilled from a register. With the wipe after them, 2 of 102 failed, both on the proposer. The member itself lives on the stack, so its open proposal and catch-up request are now boxed.

**Cost.** One fill of 64 KiB per iteration. A deeper frame and the registers are not wiped.

**Test.** The same scan, unchanged.
