# A migration before the restore stranded the lost sectors

**Found by** a model tester.

**How it showed.** After `recover`, `migrate` ran before `restore`. 2,048 sectors stayed lost although the backup had exactly their versions: the target refused it as foreign, and the source was retired.

**Cause.** A restore in place accepted only backups of the volume's own id.

**Fix.** It also accepts those of the genesis's import source. A migration keeps every version, the source writes nothing after it, and the target writes only in higher epochs, so a version names the same write in both. The import source of a restored volume is a hash and no volume's id, so a backup of a volume that may have served on stays refused.
`restore --to` takes those backups too, which brings back as unverified the sectors that `--discard-sectors` gave up. It also gained `--failed-target`, without which a failed target left no way to use the backup for a lost home.

Refusing to migrate lost sectors was rejected: nothing is lost by it any more, and a volume without a backup must be able to migrate.

**Limit.** A credential names only its direct source. After a second migration, the first volume's backups restore only into a new volume. `migrate` says to restore when it has copied lost sectors.

**Tests.** `sectors_that_were_migrated_as_lost_are_restored_from_the_sources_backups` and `sectors_that_a_migration_gave_up_return_as_unverified_although_a_target_fails`.
