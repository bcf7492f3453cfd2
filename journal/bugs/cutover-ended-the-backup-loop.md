# An online migration's cutover ended the backup loop

**Found by** a model tester, with the first test of a scan that is open at a cutover.

**Schedule.** A backup's scan is between two batches, as while the disk writes a part, when an online migration hands over to the new volume.

**Effect.** The old driver answered the next batch with `Closed`. The loop takes that for the end of its volume, so it stopped for good, without a log line or a counted failure. The new volume had no backup, and only the age's alert would have shown it.

**Fix.** After a hand-over, the old driver answers `InactiveVolume` with the successor's id, as it does for a call that is open at the retirement. The loop counts one failure, and starts the new volume's chain.

**Test.** `a_cutover_fails_an_open_scan_and_the_next_increment_has_the_writes_to_both_volumes`.

**Later.** That failure raised an alert at a planned change. The loop now retries a retired volume with a successor for 60 s before it counts one (`the_loop_follows_an_online_migration_with_a_chain_of_the_new_volume`).

**Snapshots and the last backup.** Both still failed as if the volume were retired, with an error that is not retryable. After that error, a snapshot now waits behind the held calls, and starts again on the new volume. An open scan cannot continue, because the source has wiped its values, and fails as `Overloaded`. `list_changed_sectors` and the last backup then repeat (`a_snapshot_waits_for_a_cutover_and_is_of_the_new_volume`, `a_last_backup_waits_for_a_cutover`). Like any call, they fail as `Unavailable` if the cutover outlasts their timeout.
