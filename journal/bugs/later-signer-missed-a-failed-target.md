# A later signer missed the target of a failed migration

**Found by** a model reviewer, in [the first fix](wait-erased-skipped-a-failed-target.md).

**How it showed.** `migrate_to` or `ramvault migrate` failed after its copy had begun. The next signer deleted a key, and `wait_erased` succeeded while the target had its shards.

**Cause.** Only the attachment that had copied knew the target, and an offline migration recorded nothing.

**Fix.** The cache array's members keep the list of targets, like [the backup record](../backup-record.md), in a message of protocol version 7.

- Each migration sends the record before its first read of the source. That read's confirmation follows it in every session, so a quorum has the record before the target has a sector.
- A member sends it to joiners, to probes, and to a new owner before the record that names that owner. A copy that began after the owner's probe is therefore known too.
- The target of a later migration inherits the list before the retirement.
- `abandon_migration` removes a target for all later signers. `ramvault abandon-migration` does so for operators of `serve`, which has no such call.

A field of the backup record was rejected. Each attach rewrites that record from what its probe saw, and would drop a target that was added in between.

**Cost.** After an offline migration that is given up or replaced, `wait_erased` now fails until the operator abandons its target, and the command needs an attach. A volume records 64 targets, and refuses a migration to one more. A volume that never had a migration sends no further message.

**Still open.** Members of 0.4.0 and older drop the message (`a_probe_of_members_of_version_6_learns_of_a_failed_migration`, expected to fail), for [the same reason](../backup-record.md#where-protocol-6-could-keep-it) as the backup record. A command of 0.4.0 records nothing.

A model reviewer found that an exploited retired build can pass a forged list through a blank enclave, and that its high epoch hides every later one. Bounding the epoch by the array's does not help, because a high revision has the same effect. It needs the same fix as a forged record of the array.

**Tests.** `wait_erased_of_a_later_signer_covers_the_target_of_a_failed_migration`, `the_target_of_a_failed_offline_migration_is_known_after_a_migration_to_another_one`, `wait_erased_fails_after_a_failed_migration_until_a_command_abandons_its_target`, and the simulator's `backup_record` schedules.
