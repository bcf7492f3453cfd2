# `migrate_to` accepted a target that refused the signer's batches

Found by a model tester of migration. A batch needs one cache line per sector, so after a migration to 32 lines a batch of 64 failed. Such a target is now refused before anything changes.

The test is `a_target_with_fewer_cache_lines_than_a_batch_or_a_connected_signer_is_refused`.
