# A second loss made retention delete the newer copies

**Found by** a model tester, on real processes.

**Schedule.** A full backup has a home's sectors as lost. They are restored in place, some change, and the home is lost before the next full backup.

**Effect.** Retention deleted the increments with the changes, and kept an older chain. `restore --to` returned an old value and a deleted key, as unverified.

**Cause.** Retention detected a repeated loss by the highest version among the lost sectors. A lost home's sectors have no version, which was stored as 0.

**Fix.** A chain is deleted only if each of its backups [asserts that it has no state](../backup-fallbacks.md) of the sector.

**Cost.** Backup format 2.

**Tests.** `retention_keeps_a_write_between_two_losses_without_versions`, and `retention_keeps_a_write_in_an_increment_that_finished_before_its_full_backup`.
