# A waiting standby blocked erasure

**Found** on real processes, while reproducing [a partly connected member](partly-connected-member-is-not-healed.md).

**How it showed.** A machine was cut off from 6 of its 12 peers, and still got the signer's writes. `stable` stood still for the rest of the partition, in 4 of 4 runs of 60 s, so no old shard was erased.

**Cause.** One of those 6 hosts started a standby. The 6 voters that found the member silent held `stable` for it. It needs 10 to begin, so it waited, and each of its requests renewed the holds.

**Fix.** A voter raises the hold of another slot's candidate to its own `applied` every 3 s, until the candidate reports a position. That equals an expiry and a new request. A successor's hold at its incumbent already ended that way.

**Cost.** None measured. Such a standby still delays erasure by about 3 s.

**Test.** `a_standby_that_too_few_voters_accept_does_not_block_erasure`, which failed before.
