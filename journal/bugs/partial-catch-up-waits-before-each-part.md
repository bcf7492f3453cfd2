# A partial catch-up waits before each part

**Open.**

**Found by** a model tester of the array protocol, on real processes.

**How it shows.** No peer knows the version of a lost sector, and a member has missed 8,000 writes. It stores 128 sectors every 5 s, and `wait_erased` fails meanwhile. Without the lost sector it needs 0.5 s.

**Cause,** from reading the code. Each part of a [partial catch-up](unknown-cell-ended-catch-up-for-ever.md#when-no-peer-serves) starts with a plain `CatchUp`, which all peers refuse. Only the retry asks for the partial log, and it waits for `retry_hold_until`.
The previous part's large replies set that to twice their request's age, which includes the previous hold. So the hold doubles up to `MAX_RETRY_HOLD`.

**Not tried.** A part's first attempt could ask the peers in `unknown_sector_lists` for their partial logs.

**Test.** `a_laggard_closes_a_long_gap_beside_a_lost_sector`, which is expected to fail. `a_laggard_closes_a_long_gap_after_all_peers_have_refilled` passes without the lost sector.
