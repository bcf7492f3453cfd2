# A corrupt provisional cell counted as repaired, and was committed

Found by a model tester of the array protocol. One byte of a provisional cell changed, and the orphan's seal detected it. `damaged_count` returned to 0, three drains were granted, and the sector was lost.

The repair rewrote the intact table cell of the older version, and ended the damage. The commit then copied the bad cell into the table, unchecked. Had the commit come first, it would have ended the damage too.

A sector now stays damaged until its primary, its spare and all its provisional cells pass their tag checks. So the repair repeats, with its backoff, until the entry is rolled back, or applied and rebuilt.
Only sectors that are already damaged are checked, so healthy writes cost nothing more.

A level still counts that member, as it does any member with a corrupt cell: the slot is one of the three faults, and margins see it. Refusing would stall seals, because an uncommitted cell cannot be repaired.

Test: `a_detected_corrupt_provisional_cell_counts_as_damage_until_it_is_rebuilt`.
