# A changed version kept an old spare past `wait_erased`

A documented exception, which a model tester of freshness showed on real processes: after one flipped bit in a cell's version, the deleted value's spare was in the member's memory 3 s after `wait_erased`.

An overwrite found the old spare by the version in the cell, without checking its tag. The spare then stayed until the member learned `stable`, which the host can prevent.

If that version names no spare, the member now checks the tag, and searches the log by sector if it is bad. The log so has at most one write per sector, also for a damaged cell. A late write that is older than the logged one counts as superseded.

**Cost.** One more tag check for a write to a sector without a spare, and a scan of the log for each damaged cell. Neither was measured. A trusted version per sector would avoid both, but adds 8 bytes to every placed sector.

Test: `a_discard_erases_the_spare_of_a_cell_whose_version_was_changed`. The oracle's excuses for detached spares, and for provisional shards under an old record, are deleted.
