# The oracle excused losses that the protocol itself caused

Found by a model reviewer, who asked why a million seeds had passed on code with [vacated live members](spare-pressure-vacated-live-members.md), [a permanent refusal of catch-up](unknown-cell-ended-catch-up-for-ever.md) and [unscrubbed ranges](scrub-skipped-ranges-of-silent-slots.md).

| it used to | it now |
|---|---|
| count a vacated live member as the host's fault | fails if a record removes a live member without a swap, a `Join` or its own leave |
| take a slot down for all sectors over one corrupt cell, also in the adversary's budget | counts faults per sector |
| stop checking durability after one instant beyond the limit | exempts only that sector's versions sent by then |
| stop checking the progress of every array then | requires each array with a read quorum to return to rest |
| accept `Corrupt` during any faults | accepts it only once a sector has exceeded the limit |
| not look at catch-up refusals, or at the scrub during an outage | checks both |

A blank enclave and a request to leave still count as faults, because the protocol must obey them. The host's own guesses are outside the simulator.

Still excused: a read that is `Unavailable` after the faults is repeated, and a run with an exempt sector has no final outage, because of [an open bug](undecodable-write-blocks-seals.md).
