# A write that met a bad tag looked superseded

Found by reading `member/storage.rs` while scripting the fault schedules, before the member had first run.

1. Member A is cut off. The writer commits v2 of a sector, then a write to another sector.
2. Member B gets the later write first. Its table cell for the sector is then corrupted.
3. v2 reaches B. The cell may hold a newer version, so B leaves it to repair. It stored nothing of v2, yet its `last` passed v2.
4. A asks for the log range. B's reply covers v2 and does not list it, which means "superseded".
5. A skips v2 and keeps v1. `stable` passes v2 with a stale shard on A: one less redundancy, and a broken erasure promise.

The fix keeps the write's spare in the log even when the table refuses the write.
`a_damaged_cell_does_not_make_a_peer_skip_a_write` is the schedule.
