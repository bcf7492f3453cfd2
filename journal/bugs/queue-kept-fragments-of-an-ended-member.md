# A lane's event queue kept fragments of an ended member's shards

**Found by** the memory scan `a_member_that_ends_leaves_no_shard_in_its_enclave`, in 14 of 30 runs of one debug build with shared sessions. Three later builds never showed it.

**How it showed.** After `MemberEnded`, the enclave's heap had 32 to 64 bytes of one shard, inside a live block of 8 or 16 entries of 208 bytes.

**Cause.** That block was the transport's queue of events, which all members of a lane share. An event is an enum, and a move copies its unused bytes too. Those came from the stack,
where the previous message of the same iteration had left part of a shard. The stack is wiped after each iteration, but a queue's entry lasted until a later event overwrote it.

**Wrong guesses.** That the shared session's send buffers kept the shard, or that a thread which the lane starts had inherited it in its registers.

**Fix.** An enclave's transport frees its event queues whenever they are empty, and so does a member with its outbox, whose entries would outlast `wait_erased` in the same way. The allocator wipes them.
A lane also wipes its stack before the transport creates a link. The scan passes since, but the fix was not tried in the one build that failed it.

**Limit.** Rust defines no value for unused bytes, so any long-lived struct can copy a few from the stack. Only the scans show that none does in a given build. The bytes are ciphertext.
