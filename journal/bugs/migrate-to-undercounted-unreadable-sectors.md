# `migrate_to` undercounted the unreadable sectors

**Found by** a model tester, on real processes.

**Cause.** The online copy works in batches, and `UnreadableSectors` had only those of the first batch that failed.

**Fix.** After that failure the migration ends its export, reads the whole source at the copy's rate, and repeats the failed reads together. Continuing the copy instead would cost four retry delays of 1 s for every batch with such a sector, and would keep `wait_erased` waiting for a migration that cannot succeed.
The first read of sector 0, which proves that the signer is not fenced, no longer fails the call when that sector is among them.

**Test.** `an_online_migration_lists_the_unreadable_sectors_of_every_batch`.
