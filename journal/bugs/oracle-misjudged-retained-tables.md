# The oracle misjudged two states of a retained table

**Found by** the simulator, on 5397e833. In both seeds a majority seal lists a candidate as a joiner that [keeps its table](recovery-discarded-a-successor.md). The protocol is unchanged.

## Erasure, seed 27021731005

A successor was cut off, a jump of its incumbent's clock ended the hold, and `stable` passed a write that it lacked. The proposer still had its earlier request, and listed it.

The oracle checked that enclave against its own `applied` while it was a candidate, and again once it had installed the record. Between the decision and the install, it checked it against `stable`.
The enclave takes no step in between, and its shard had outlasted the erasure before the seal began. That is the documented exception for a candidate that is cut off.

| option | verdict |
|---|---|
| The proposer compares the candidate's position with its own `stable` again | Incomplete: the writer's `stable` can be higher |
| The joiner wipes its table when it sees such a `stable` | It adds no guarantee, because the host can keep that enclave cut off. And beside 9 voters, that table is what decodes every other sector |
| **One rule for both sides of the install** | Chosen |

The new check covers the interval, and is stricter elsewhere. The old exemption held for any `stable`, so it would have missed an erasure that completed after the seal.
It now holds only while `stable` is at most the slot's `join_start`. No report from an earlier segment exceeds that version, and each later `stable` needs the joiner's report. A candidate that a swap lists has no exemption, as before.

**Test.** `a_listed_successor_that_stable_has_passed_blocks_every_later_erasure`.

## Spares, seed 27021491342

The table had version 5 of a sector without its spare, and version 11 had committed before the seal. Catch-up rightly skipped that spare, which no peer had, and the joiner reported version 11 as protected before its refill had replaced the cell.

A joiner's position claims nothing through `join_start`: a blank one reports the same with no cell at all. So the check now omits a retained cell only if a write through `join_start` has overwritten it.
No read or level can need that version. The check still requires the spare of the version that the refill brings, and of each retained cell that is current.

**Test.** `a_retained_cell_that_the_refill_will_replace_needs_no_spare`.
