# Refill and scrub in steps

**Problem.** The members of 64 arrays share a thread. A member did all work that a message caused before it returned, so a commit or a read waited behind another array's refill.

| work | in one call before | now |
|---|---|---|
| Answering other enclaves' requests for cells | every request that one socket read had brought. A request has 0.5 KB and its answer 53 KB | one request |
| Decoding a range for a refill | 128 or 256 sectors | 32 |
| Decoding a range for the scrub, with all 13 shards compared | 128 sectors | 32 |
| The scrub's check of a member's own tags | 13 ranges | one |

**Design.** Such work makes the member's timeout due, and each timeout runs one step. An enclave already answers its clients before it handles timeouts, and gives those a budget, so it needed no new interface, and the simulator runs the same steps.

A partly built reply has shards, so a write erases its older ones there as in the gather. An empty `Fetch` waits in the same queue, because its answer must follow the earlier ones.
Catch-up is not deferred, because a seal or a read waits for it. A repair decodes its up to 128 sectors in one step.
