# A restore duplicated a volume whose successor served

**Found by** a model tester.

**How it showed.** Without `--force`, `restore --to` copied the backups of a retired volume onto the hosts of its successor. After `accept`, both served the same counters.

**Cause.** The check looked only for the backup's own volume, and only for an active one with a quorum. It also missed a sibling restore, and a volume whose members were only paused. A second model tester showed that it missed an ordinary fourth loss, because `status` gives no lifecycle without a quorum.

**Fix.** The check follows each genesis's import source through the layouts of both directories, also through erased volumes. It refuses if any volume of that family has a majority of its cache array running and not blank, unless it is a migration's target whose source has not retired. A second target of a restore counts while it is still importing, or two concurrent restores would both pass; each target exists before its own check, so the later check sees the other. A retired volume whose successor is in neither layout is a refusal too, also once it is erased, because `down` records the finished migration.

**Limit.** Without the old directory it cannot know of a successor on other hosts. Nor can it see a [hidden volume](hidden-volume-serves-beside-its-restored-copy.md).

**Cost.** Up to 10 s beside enclaves that do not answer their host.

**Tests.** `a_volume_that_recover_can_repair_does_not_pass_for_lost`, `a_restore_refuses_beside_a_migrated_or_restored_copy_of_its_volume`, `a_restore_refuses_an_erased_source_whose_successor_runs_on_other_hosts` and `a_paused_volume_and_an_intact_home_do_not_pass_for_lost`.
