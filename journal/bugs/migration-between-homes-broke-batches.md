# `migrate_to` between volumes without a cache array broke batches

Found by a model tester of the commands' fixes. Most batches that lay within one home of the source failed on the target, because every volume maps sectors to homes with a key of its own.

`migrate_to` now refuses a target with several homes and no cache array once its attachment has accepted a batch of several sectors, also during the copy.
Refusing every such target would stop signers without batches from growing their volumes.
The test is `a_signer_that_uses_batches_does_not_migrate_to_several_homes_without_a_cache_array`.

That left `ramvault migrate`, and the batches of an earlier signer. The sectors of a batch share its version, and no others do, so both migrations now refuse such a target when they read two sectors with one version.
Cost: the copy to such a target keeps each written sector's version in memory, and the refusal comes after the target's reservation. A volume in which no batch has two sectors left shows no use of batches, and is migrated.
The test is `the_batch_of_an_earlier_signer_stops_a_migration_to_several_homes_without_a_cache_array`.
