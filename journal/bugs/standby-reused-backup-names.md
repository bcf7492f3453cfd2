# A standby reused the names of earlier backups

**Found by** a model tester, on real processes.

**Schedule.** A standby with a backup disk of its own takes over. Both disks are copied to one archive that never replaces a file.

**Effect.** The archive dropped the standby's backups, and restored the state before the takeover with exit status 0.

**Cause.** An empty directory always began with number 1.

**Fix.** A standby, or a signer that knows of an earlier directory, begins an empty one at 100,000,000 times its epoch. Two copies of one directory can still both continue it. So each backup has a file that is named after its version, and a restore refuses if one is later than its chain.

**Cost.** One small file in each backup, and one listing of each backup when a restore starts.

**Tests.** `a_successor_with_its_own_directory_reuses_no_name`, and `an_archive_that_has_dropped_a_later_backup_with_the_same_name_is_refused`.
