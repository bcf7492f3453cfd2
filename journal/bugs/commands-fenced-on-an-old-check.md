# Without `--force`, `read` and `migrate` fenced a signer that attached after their check

Found by model testers of the connectors and of migration. The commands checked a status, and then attached unconditionally. `migrate` also asked the source for an epoch above the target's, which outbid a signer that had attached since the probe.

The attach itself now holds back while the members report a connected owner, and `migrate` asks the source for exactly its next epoch.
Members of 0.1.0 report no owner, so there only the status check applies. A signer that attaches to the empty target between its probe and its attach is still fenced, because the importer needs a higher epoch.

The tests are `a_signer_that_attaches_after_the_probe_stops_a_migration_to_a_target_with_a_higher_epoch` and `a_target_with_fewer_cache_lines_than_a_batch_or_a_connected_signer_is_refused`.
