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

## Cells that nobody had read

The counts still missed a corrupt cell that nothing had read. With two slots vacant, one such cell and a leave at margin 0 lost the sector. Each further cell defeated a margin that is one higher.

Once a probe shows the margin, the leaver now makes every other voter read its whole table (`member/tag_check.rs`), at any margin. Only those that have finished count, and the next probe reports what they found.
A lasting refusal discards the check, so a request that waited for its margin gets a new one.

The request is a `FetchLabels`, answered without bytes. A peer that does not answer it gets a `Fetch`, which every release serves, and counts only if each cell is intact.
A new message would have left older peers unchecked.

Tests: `a_leave_at_margin_0_keeps_a_sector_with_an_undetected_corrupt_cell`, `a_leave_counts_unread_corrupt_cells_of_every_protocol_version` and `a_leave_that_has_waited_for_its_margin_checks_the_tags_again`.
`damage_that_the_level_of_a_leave_detects_stops_the_leave` now corrupts its cell after the promises, because the check would find it earlier.

**Cost.** A leave without a successor waits for a pass over each peer's table: 20 bytes per sector on each link, or the whole table of an older peer. No member is sealed meanwhile.

A cell that changes after its check is a new fault, like one just after the leave. A wrong shard with a valid tag passes, but a host cannot create one.
