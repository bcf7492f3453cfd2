# `migrate_to` between volumes without a cache array broke batches

Found by a model tester of the commands' fixes. Most batches that lay within one home of the source failed on the target, because every volume maps sectors to homes with a key of its own.

`migrate_to` now refuses a target with several homes and no cache array once its attachment has accepted a batch of several sectors, also during the copy.
Refusing every such target would stop signers without batches from growing their volumes. A new attachment, as after `ramvault migrate`, must not assume that two sectors share a home.
The test is `a_signer_that_uses_batches_does_not_migrate_to_several_homes_without_a_cache_array`.
