# The oracle rejected the retained spare of a damaged cell

Found by the simulator: seeds 4101901061, 4103807022, 4104303402, 4105003995 and 4105119854 on d18e6e69, 5 of 1 million. The check was wrong, and the member is unchanged.

1. A candidate copies a write with its spare, and misses the next write of that sector.
2. A seal lists it as a joiner with its table. `last` and `commit` move to `join_start`, but the `applied` that it reports stays behind until its refill ends.
3. The host corrupts the old cell. Each seed failed in that step, before the member ran again.

Beside a valid cell, the oracle compared a spare with that cell. Beside a damaged one, it compared the spare with the log through `min(last, commit)`, which includes the writes that the joiner has skipped.

For a sector whose newest write is at or below `join_start`, the check now uses the reported `applied` of a joiner with a retained table. `wait_erased` depends on that value. The check is unchanged for later writes, for other members, and from the step that ends the refill.

The spare cannot outlast `wait_erased`: `stable` stays below the overwrite until the refill has copied every range, and the copy erases the spare of a damaged cell too.

`erasure_waits_for_the_retained_spare_of_a_damaged_cell` is the schedule.
