# Backups stopped for good on a disk of the documented size

**Found by** a model tester, on real processes.

**Schedule.** A volume of 16 MiB has a backup disk of six times that, the default options, and 1,000 writes/s.

**Effect.** The increments filled the disk. No backup succeeded again, even after a restart without load.

**Cause.** A full backup was due by size only after 256 MiB of increments, and the rule saw the chain two increments late. A failed backup skipped the retention.

**Fix.** A full backup is due when the next increment would make the increments as large as the last one, or 1 MiB. On a full disk, the loop applies the retention with one kept full backup, and tries again at once.

**Cost.** A small volume under load writes full backups more often, so `--until` reaches less far back. A disk that an earlier release has filled with one chain needs room for one full backup: nothing in it can be deleted safely.

**Tests.** `a_small_volume_gets_a_full_backup_before_its_increments_outgrow_the_planned_disk`, and `a_full_disk_gives_up_the_older_chain_and_backups_continue`.
