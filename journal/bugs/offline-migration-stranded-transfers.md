# `migrate` accepted a target that refused the signer's batches

A model tester of the clients migrated a linked volume to two homes without a cache array. Transfers were then debited, and could never be delivered. Only the online migration had the check.

Both now share it. A source that is retired already is exempt, because its named successor is the only way on.
Cost: a volume that can batch any sectors cannot be migrated to one that cannot. The test is `an_offline_migration_refuses_a_target_that_cannot_take_the_signers_batches`.
