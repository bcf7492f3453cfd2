# A restore readmitted retired builds

**Found by** a model tester.

**How it showed.** After an upgrade to release 3, the power-cut runbook created a volume with `min_release` 1. The retired release 2 then took all 75 slots. A migration into another deployment with the same release key had the same flaw.

**Cause.** `create` signed the installed binary as release 1, and `down` had deleted the only file that named the old release.

**Fix.** `down` keeps the layout's newest certificate in `keys/volume-ID.json`. `create`, `restore` and `migrate` refuse a target below that release, under the same release key. `create` signs the installed binary as that release if it is the same build. If no directory knows the old volume, `restore` refuses until the operator states `--min-release`.

The first plan was to sign `min_release` into each manifest. But an upgrade can follow the last backup, and the host can withhold later ones, so a manifest would have passed a stale value off as known. The newest release of the layout is an upper bound of every array's `min_release`, also after an interrupted upgrade.

**Limit.** If all old hosts are gone, and the upgrade ran from another copy of the directory, the remaining copy is stale. A program that calls `restore_volume` or `migrate_to` chooses the target's `min_release` itself.

**Cost.** A restore without the old directory needs one more option. After `upgrade --keep-min-release`, a restore needs the newer build too.

**Tests.** `a_restored_volume_admits_no_retired_release`, `the_installed_build_keeps_its_release_in_a_restore` and `a_migration_refuses_a_target_that_missed_an_upgrade`.
