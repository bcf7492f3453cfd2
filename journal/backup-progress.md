# Backups across restarts, takeovers and disk faults

## Problem

Backups were an option of one process, which trusted whatever directory it found. So they could end, or go somewhere useless, while every metric was healthy: [after a takeover](bugs/takeover-ended-the-backups.md), [for a destroyed key](bugs/standby-returned-to-a-replaced-recipient.md), [under used names](bugs/standby-reused-backup-names.md), or [below a mount point](bugs/backups-went-below-an-unmounted-disk.md).

## Decisions

| question | options | choice |
|---|---|---|
| Where is it recorded that a volume has backups | In the cache array's record; in a sector or a line; in the hosts' layout; or beside the credential | Beside the credential. Only the record would reach every signer, but it needs a new protocol version, and members of the two older releases would drop the field. A sector belongs to the application, and an older signer refuses a line that it cannot parse. A signer with `--credential` has no layout |
| And a signer that lacks that file | Require `--no-backups` of every standby, or alert | Alert. The requirement would break every deployment without backups. `RamvaultBackupEnded` needs no series of the new signer: it fires when a volume that had `ramvault_backup_enabled` has a connected signer and no such series |
| What does a signer with a replaced recipient do | Start a chain for it; adopt the directory's recipients; or refuse | Refuse. The manifest is signed, but the host chooses which one the signer sees, and could show one for a key that was replaced because it leaked |
| When does a standby refuse | At the takeover, or as soon as it can know | As soon as it can know: it checks twice a second, and exits. A supervisor then restarts it with the current options, or the operator sees it while the active signer still serves. If it takes over first, it serves, and its backups fail |
| How do names stay unique | Put the epoch into every name, or only into the first number of a directory | The latter. With the epoch in every name, two signers could each publish a successor of one backup, which the rename prevents today. A file that names the version covers the remaining cases, by a refusal |
| What does a vanished directory mean | A new chain, or a failure | A failure at every interval. A chain on the wrong disk is worse than none, because it looks like one |
| What does a full disk delete | Nothing, the older chain, or the newest increments | The older chain, by the ordinary retention with one kept full backup. The only chain is never touched, so a disk without room for one more full backup stays full, with both alerts |

## Wrong guesses

A model tester found these three in the first version.

- That a recorded path is on this machine. A standby with a copy of the file and an empty disk was refused as unmounted. Each line now has a hash of the machine's id and the file's inode, and only the own lines demand their directory (`a_signer_with_a_copy_of_the_file_and_an_empty_disk_starts`). A container without a lasting id loses this check at a restart.
- That a recorded directory was created. On a full disk, the second start was refused (`a_directory_that_could_not_be_created_is_not_required_at_the_next_start`).
- That the newest chain has a backup without missing sectors. `--max-age-seconds` failed for any value if a full backup fell due beside a silent home. It now looks at earlier chains too.

## Limits

The [volume's own record](backup-record.md) has since ended the first three.

- A signer on another machine that has neither the backup options nor a copy of `credential.backups` serves without backups. So does a Rust signer that starts no loop. The alert fires after 2 minutes.
- A standby with its own directory cannot see that another directory has replaced its recipient (`a_standby_with_its_own_disk_and_a_replaced_recipient_is_refused`). That too needs a record in the volume.
- A volume that a migration or a restore has created is recorded only once one of its signers starts with backups. It [inherits the replaced recipients](bugs/migration-forgot-replaced-recipients.md) only from backups of its direct source in the same directory.
- `export` [notices an unmounted disk](bugs/export-wrote-below-an-unmounted-disk.md) only for a directory that a signer on the same machine has recorded.
