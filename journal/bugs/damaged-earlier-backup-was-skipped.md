# A damaged earlier backup was skipped silently

**Found by** a model tester, on real processes.

**Schedule.** Lost sectors exist only in the backups before the newest full one. One of those has a flipped bit, is gone, or is for another recipient.

**Effect.** The dry run said "intact". `restore --to` imported an older counter and a deleted key, as unverified.

**Cause.** The reader collected these errors, and no caller took them. It did not check that the earlier backups were continuous, and could not: retention leaves gaps.

**Fix.** The reader follows [signed references](../backup-fallbacks.md), and fails with `BrokenFallback` while a sector is undecided. `verify_parts` covers those backups, so the restore fails before it attaches. `--allow-older-copies` permits the old behavior.

**Cost.** A copy of the newest chain alone needs that option while it has lost sectors.

**Tests.** `a_damaged_or_missing_earlier_backup_fails_the_read`, `an_earlier_backup_for_another_recipient_fails_the_read`, and `a_withheld_earlier_backup_of_format_1_fails_the_read`.
