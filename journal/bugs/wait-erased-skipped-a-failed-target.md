# `wait_erased` skipped the target of a failed migration

Argued by a model reviewer, and reproduced by a test. After `migrate_to` had failed, `wait_erased` succeeded although the target kept the deleted key.

**Cause.** The signer forgot the target when the export ended.

**Fix.** An attachment remembers each target to which it has copied. `wait_erased` still erases the source, and then fails as `Overloaded` unless a migration to that target is running. The operator erases a target that is given up, and the signer then calls `abandon_migration`.

| option | why not |
|---|---|
| Keep the target attached, and go on erasing there | A migration mostly fails because its target is silent, so the call would fail as well |
| Forget a target that stays silent | Silence does not show that it is erased |

**Cost.** A signer that gives a migration up needs one more call. The refusal also covers sectors that were not copied yet.

**Limit.** A later attachment does not know the target: see [the other copies](shards-outlive-erasure-outside-the-members.md).

**Tests.** `wait_erased_fails_after_a_failed_migration_until_its_target_is_abandoned` and `only_a_migration_to_the_same_target_covers_the_copy_of_a_failed_one`.
