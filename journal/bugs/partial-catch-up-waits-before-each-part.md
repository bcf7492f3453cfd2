# A partial catch-up waited 5 s before each part

**Found by** a model tester of the array protocol, on real processes.

**How it showed.** No peer knew the version of a lost sector, and a member had missed 8,000 writes. It stored 128 sectors every 5 s, and `wait_erased` failed meanwhile. Without the lost sector it needed 0.5 s.

**Cause.** Each part of a [partial catch-up](unknown-cell-ended-catch-up-for-ever.md#when-no-peer-serves) starts with a plain `CatchUp`, which all peers refuse. Only the retry asks for the partial log, and it waits for `retry_hold_until`.
The previous part's large replies set that to twice their request's age, which included the previous hold. So the hold doubled up to `MAX_RETRY_HOLD`.

**Fix.** A partial reply's hold counts from the first request for partial logs.

**Cost.** Each part still waits for one retry, so the tester's 8,000 writes take 3 s. Asking for partial logs at once was rejected: they make the member erase cells, so a peer with a complete log gets that time to answer.

**Test.** `a_laggard_closes_a_long_gap_beside_a_lost_sector`.
