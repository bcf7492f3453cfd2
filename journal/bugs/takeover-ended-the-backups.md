# A takeover ended the backups without an alert

**Found by** a model tester, on real processes.

**Schedule.** The active signer has backups. A standby that is started as the failover guide showed takes over.

**Effect.** Backups ended. The standby logged nothing, and exported none of the series that the backup alerts need.

**Cause.** Backups were an option of one process, and off by default.

**Fix.** A signer records its backup directory beside the credential. One without backup options then refuses to start unless it has `--no-backups`, and a waiting standby exits. `RamvaultBackupEnded` covers a signer that lacks the file. See [the options](../backup-progress.md).

**Cost.** A signer that is meant to run without backups, on a volume that had some, needs the new option.

**Tests.** `a_signer_without_backups_is_refused_once_the_volume_has_some`, `a_standby_without_backups_exits_when_the_volume_gets_some`, and a case of `deploy/alerts.test.yml`.
