# A repeated restore replaced a recipient

A model tester found it in unreleased code, on real processes.

After a finished `restore --to`, a signer added a second backup recipient. A repeated `restore --to` printed that nothing had changed, but the signer's next start with the same options failed with `ReplacedBackupRecipient`. No data was lost.

## Cause

Every attach to a migration's or a restore's target wrote the source's [backup record](../backup-record.md), also the one that only compares an active target with the backup.

## Fix

A target inherits the record only while its cache array is importing. It costs nothing. `a_repeated_restore_keeps_a_recipient_that_was_added_since` fails without the fix.
