# Backups went below the mount point of an unmounted disk

**Found by** a model tester, on real processes.

**Schedule.** The backup disk is unmounted under a running signer.

**Effect.** The signer created the directory again on the parent file system, and started a chain there, with no failure and an age below 1 s. The disk restored an old counter.

**Cause.** An absent directory counted as an empty one, and each backup created its ancestors.

**Fix.** The loop never creates a directory that has existed: it fails until the directory is back. It counts a failure if the directory lacks its newest backup. A restart refuses if the recorded directory is gone.

**Cost.** An operator who deletes the volume's subdirectory must create it again.

**Tests.** `a_vanished_directory_fails_the_backups_until_it_returns`, `a_directory_that_has_lost_its_newest_backups_counts_as_a_failure`, and `a_signer_that_restarts_without_its_disk_is_refused`.
