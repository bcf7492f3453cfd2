# A restored sector did not count as a change

Found by a model tester, in two forms. A signer called `restore_in_place` during `migrate_to`; both succeeded, and 2,100 sectors that had been readable were lost after the cutover. And a chain of backups that began with over 65,536 lost sectors lacked them after their restore, until its next full backup.

**Cause.** Only a caller's write marked its sector, for the migration and for increments separately. A restore stores a value too. It keeps the old version, so an increment's filter by version would have dropped it even with a mark.

**Fix.** `record_change` is the one place that marks a sector, and a restore calls it. The signer also logs the moment of each restore, and an increment includes those since its parent whatever their versions.
A restore uses up a version number. Without that, an idle volume's snapshots all have one version, and every later increment would repeat every restored sector.
The log belongs to one attachment, so the first increment after an attach reads all of its parent's lost sectors again.

**Cost.** 24 bytes per restored sector, for at most twice the capacity. `list_changed_sectors` now names restored sectors too. The simulator's check of increments allows an old version only for a sector that an offer has restored, or may have restored before it ended without a result.

**Tests.** `a_restored_sector_is_pending_in_an_online_migration` and `only_the_next_increment_has_a_restored_sector`.
