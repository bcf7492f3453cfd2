# The oracle missed a queued `MajorityLevel`

**Found by** the simulator (seeds 4120207589 and 27010181809), and traced by a model tester.

**How it showed.** `durability` failed for an uncommitted write that a proposer had protected without its spare, which a majority seal permits.

**Cause.** A proposer handles its own `MajorityLevel` at once. The oracle learned of that seal only from a sent message, and can inspect a member before its outbox is drained.

**Fix.** The oracle also reads the outbox. It exempts the same writes as before, one step earlier.

**Test.** `the_oracle_sees_a_majority_level_before_it_is_sent`.
