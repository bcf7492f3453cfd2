# After a full disk, `keygen` succeeded without the public key

Found by a model tester of migration. Either half of a key counted as the whole, so no rerun wrote the public one. It is now derived from the secret half.

The test is `a_missing_public_half_is_restored_and_a_status_key_is_kept`.
