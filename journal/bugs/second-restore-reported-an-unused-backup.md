# A second restore reported a backup that it had not used

**Found by** a model tester.

**How it showed.** After a restore from an outdated copy, `restore` with the newest backups exited with 0, printed their number and age, and left the old counter. After a plain `migrate`, `restore --to` likewise succeeded and left every lost sector lost.

**Cause.** An active target counted as success, whatever had filled it.

**Fix.** Success now means that the target has what this call would have written. A call that finds the target active finishes the activation, and then compares every sector with the backup, or beside a migration with the source and the backup. Any difference is `DifferentBackup`, and a connected signer is a refusal.
A repetition before the activation imports its own backup. Beside a retired source it used to keep the unverified copies of the interrupted call.

| option | result |
|---|---|
| Record the backup in the target's records | Needs a protocol version, and an upgrade before a restore |
| Record it in the operator's directory | A crash or a second directory leaves the file wrong |
| Always fail on an active target | Built first for migrations. A command that was killed in its last step could then never succeed |
| Ignore sectors that a signer has changed | After `accept --all`, every backup would pass |

**Cost.** A repetition reads the whole volume, and attaches it. It fails once a sector was accepted, written or lost, where it used to succeed.

**Tests.** `a_restore_fails_once_a_signer_has_changed_its_target`, `a_repeated_migration_imports_its_own_backup_or_fails` and `a_migration_with_a_backup_can_be_repeated_after_any_step_of_its_activation`. Four earlier tests expected success from a repetition with another backup or after a write, and now expect the refusal. Their checks of the sectors are unchanged.
