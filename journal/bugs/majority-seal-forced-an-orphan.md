# A majority seal that removed nobody made a good sector corrupt

Found by the simulator, on a 4+1 array, before any release had the majority seal. Fixed.

## Schedule

1. After a majority seal, one slot is vacant and one refills. A `Join` for the vacant slot starts a probe, which finds no read quorum.
2. The joiner becomes a voter. The writer now has a read quorum and sends an entry, which reaches one member.
3. The `Prepare` ends with the promises of the probe's voters. The joiner and the vacant slot count as possible holders, so `start` covers the entry.
4. The forced level stores the entry without shards over the sector's committed value.

## Cause

`choose_start` assumes that every slot without a promise holds everything. With a read quorum of promises that costs nothing, because they decode whatever it rolls forward. With fewer, each needless assumption can cost a sector.

## Fix

Only the members that the seal removes are assumed to hold everything. Refilling members promise too (`MajorityPrepare`), and a vacant slot holds nothing.
The old assumption about vacant slots also covered a write that commits because all members have it, so that is now a separate term.

A refilling joiner was still counted with the entries that it had, although no commit counts it. So four voters, two joiners and four removed members made an orphan look committed. Its `Promise` now says that it refills.

Tests: `a_refilling_joiner_counts_as_no_holder_of_an_orphan`, `a_seal_that_only_fills_a_vacancy_rolls_an_undecodable_orphan_back`, `a_vacant_slot_counts_as_no_holder_of_an_orphan`, `a_write_that_all_members_hold_beside_a_vacant_slot_is_not_rolled_back`.
