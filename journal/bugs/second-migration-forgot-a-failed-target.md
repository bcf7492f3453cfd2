# A second migration forgot a failed target

**Found by** a model tester.

**How it showed.** A migration failed after its copy, and the same signer then migrated to another volume. `wait_erased` succeeded, although the first target still had the value.

**Cause.** The list of targets with a copy belonged to the source's attachment.

**Fix.** The hand-over passes that list to the new volume, ahead of every held call.

**Test.** `only_a_migration_to_the_same_target_covers_the_copy_of_a_failed_one`.
