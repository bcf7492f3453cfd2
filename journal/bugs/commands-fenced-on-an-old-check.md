# Without `--force`, `read` and `migrate` fenced a signer that attached after their check

Found by model testers of the connectors and of migration. The commands checked a status, and then attached unconditionally. `migrate` also asked the source for an epoch above the target's, which outbid a signer that had attached since the probe.

The attach itself now holds back while the members report a connected owner, and `migrate` asks each volume for exactly its next epoch. The importer takes its higher epoch only once the target is reserved.
Members of 0.1.0 report no owner, so there only the status check applies.

The tests are `a_signer_that_attaches_after_the_probe_stops_a_migration_to_a_target_with_a_higher_epoch`, `a_migration_that_may_not_fence_spares_a_signer_that_attaches_to_the_target_after_the_probe` and `a_target_with_fewer_cache_lines_than_a_batch_or_a_connected_signer_is_refused`.
