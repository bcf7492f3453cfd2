# Old or zeroed cells on 10 members rolled a sector back

Found by a reading of the code. The docs named the old cells as an exception, and the simulator's adversary kept below it.

## Schedule

1. Write a sector twice, and wait until `stable` has passed the second write.
2. On 10 members, put the first write's cell back, or fill the cell with zeros.
3. Attach a new signer, and read.

Expected: the second value, or `Corrupt`. Observed: the first value, or "never written".

## Cause

An old cell's tag stays valid, and a header of zeros needed no tag. Only a newer version on another member of the quorum revealed either.

## Fix

The member keeps each cell's counter outside the table, and accepts only the cell that has it (`../cell-counters.md`). The schedules are in `schedules/old_cells.rs`.
The adversary puts old and zeroed cells into tables and logs on any number of members. The mutations are `no-counter-check`, `zeroed-cell-is-unwritten`,
`counter-from-provisional-cell` and `skipped-cell-stays-valid`.
