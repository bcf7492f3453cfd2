# An entry without spares blocked all commits

Found by the simulator's progress check with slots left dead, in 1 of 100,000 seeds.

1. With `omit_spares`, an entry reaches every member but a dead one.
2. Enough of its primaries are corrupted that no member can decode its spare.
3. The entry can commit neither at all members nor at a write quorum with spares, and later entries wait behind it.
4. The writer is alive, so the entry is no orphan, and nothing seals the segment until the dead slot is joined.

Evident damage in such an entry is now a reason to seal. The forced level commits it, and reads of that sector alone fail.
Resending the entry with spares would save the sector, but the writer would have to keep or recompute them, for a case that is beyond the fault limit.
`an_entry_whose_spares_are_undecodable_does_not_block_later_commits` is the schedule.
