# A rolled-back cell on one member hid an acknowledged write

Found by reading the code. The sweep restores only cells that it copied from the table, and those had all committed.

1. A discard of a sector reaches one member as version 3, and its writer dies. The host copies the provisional cell.
2. The next writer's seal rolls the discard back. That writer commits a value for the sector, also as version 3.
3. The host puts the copy into that member's table. Its tag is valid, because a provisional cell had the table's tag.
4. A read takes the highest version, and one answer of "discarded" decides it: the acknowledged write is gone.

On the cache array a discard is a released line, so a successor would have read the home's older value. A rolled-back
write with a higher version made the sector undecodable instead. The stripe's checksum covered only a write with an equal version.

A provisional cell's tag now stays with the member's bookkeeping, and enters the cell at the commit. A second tag for
provisional cells would do the same, at two more tag computations for each cell.
`a_rolled_back_cell_in_one_table_does_not_hide_an_acknowledged_write` is the schedule.
