# A leave ignored the damage that its own level detected

A model tester of the core suspected it from the code. A scripted schedule lost a sector:

1. Two slots are vacant. One member has a corrupt cell that nobody has read, and another lags.
2. A third member asks to leave with margin 0. Ten others promise as undamaged.
3. The laggard's catch-up reads the bad tag. The repair's answers are delayed.
4. The record is accepted anyway, and the leaver wipes itself. `stable` passes the write, and nine primaries remain.

The margin was counted once, from the promises, although the level that follows reads cells and can take long.

A proposer whose record vacates its own slot now probes again between the level and the accept, and drops the ballot unless the margin remains.
It uses a new probe id, because a repeated `Prepare` could be answered by a duplicate of the first promise. Members of every release answer a probe.
A handover needs no second count, because it takes no slot down.

`damage_that_the_level_of_a_leave_detects_stops_the_leave` could not read the sector before the fix. A leave's seal costs one more round trip.

No count can include a cell that changes later, or that nobody has read. Margin 0 accepts that risk, and any higher margin covers one such member.

`a_leave_at_margin_0_keeps_a_sector_with_an_undetected_corrupt_cell` is expected to fail. A fix would have every remaining member check all its tags before a leave; it was not built.
