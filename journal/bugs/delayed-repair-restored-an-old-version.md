# A delayed repair gave an old version a valid tag

Found by the simulator's check of a voter's table against its `applied`, in 1 of 20,000 seeds.

1. Member A finds a bad tag on a discarded or never-written sector and starts a repair. The replies are delayed.
2. v2 commits and overwrites the cell.
3. The cell is corrupted again. (In the seed, the provisional cell was corrupted before it was applied.)
4. The replies arrive. A repair may replace any invalid cell, so A stores the old version, with a fresh tag.
5. A has applied v2 and vouches for the older version. One corruption has become a stale cell that passes its tag check.

A write cancelled an open repair only when a bad tag blocked that write. Now any write that is not superseded cancels the repair of its sector.
`a_delayed_repair_does_not_put_an_old_version_back` is the schedule.
