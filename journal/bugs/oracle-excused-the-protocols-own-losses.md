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

## A second review

| it used to | it now |
|---|---|
| take a dead clone's `Join` for a missing voter for ever, and so require no progress of a healthy array | counts the voters |
| require nothing of an array without a read quorum, and never run the refill check | tells members of dead peers, requires a recovery or a report of the loss, and fails if a blocked refill finishes |
| repeat any call to a volume that timed out after the faults | fails on one with a timeout above 1 s, once the arrays rest |
| omit the final outage after a lost sector, and a volume's final check after any excess of faults | omits only the check, and only if cells were corrupted too |
| ignore damaged cells in the check of erasure | requires a later stable write to have zeroed them |
| stop checking spares after one instant beyond the limit | checks them until a cell is corrupted |

The first 60,000 new seeds then found [a joiner whose repair cost the array](waiting-repair-lost-the-array.md) three times, and [a read behind a backoff](read-waited-for-a-catch-up-backoff.md) once.

Still excused: an outage starts only after the rest if a sector is beyond the limit, because of [an open bug](undecodable-write-blocks-seals.md). A call to a volume may time out during that outage, because writes can pause at the spare limit.
So may the read of a sector that is beyond the limit: a dead member could be a slow one with the missing shard, so `Corrupt` would have no proof. Such runs had no outage before. The 60% without one still require `Corrupt`.
The history checker of chaos runs reports `Lost` and `Corrupt`, but `Unavailable` only after the faults, because a loaded machine causes it too.
