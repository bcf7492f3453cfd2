# One read error made retention delete the only copy

**Found by** a model tester, on real processes.

**Schedule.** After a fourth loss, one old full backup has the only copy of the lost sectors. One read of its manifest fails with EIO.

**Effect.** Retention deleted that backup, and logged nothing. About 3,100 of 4,096 sectors were lost for good.

**Cause.** It dropped each full backup that failed to load from its list, so nothing kept it.

**Fix.** The newer manifests [name the backups to keep](../backup-fallbacks.md). If one of those cannot be read, retention keeps it and everything before it, and returns the error. It does the same for any full backup with an I/O error, whose recipients are unknown.

**Cost.** Disk, until the file is readable or removed. The error is counted at each full backup.

**Test.** `retention_keeps_an_unreadable_backup_that_may_have_a_lost_sector`.
