# The model test of backups

## Problem

Backups lost sectors in [several ways](backup-fallbacks.md) while every check passed. The checks excused each lost or missing sector, and the simulator never ran retention or the reader.

## Design

`crates/ramvault-backup/tests/model` runs the production signer, members and migrations in the simulator, and writes their scans as real, encrypted files. A seed takes 80 random steps on 12 sectors in two homes of 4 + 1 members, where the second loss is what the fourth is with 10 + 3.

The test keeps two models. One has the values that each sector may have, from the calls and their results. The other has the items of every backup that was ever published, also of those that retention has deleted.

| after | it requires |
|---|---|
| a scan or a read | A possible value. A sector is lost only if its home was lost after its last write, restore or read |
| an increment | Each sector that it omits has a possible value in an earlier backup, or is lost there |
| each change of the directory | The reader gives each sector's last backed-up state, or refuses. It refuses only if a backup is damaged or has another recipient, from the oldest chain that it needs on. The dry run agrees |
| retention | The newest intact copy of each sector remains, also for each recipient whose backups have no damage |
| a list of changes | It has each write and restore since the last one, and each sector that a migration gave up without a version |
| a restore in place | No sector stays lost beside a copy of its version |
| the last step | A new volume from the backups has each last backed-up state, as unverified |

The reader may give a sector as lost in three cases: no backup had a state of it, the last one is an erasure, or the last one has no body and a later write is known.

| option | verdict |
|---|---|
| Made-up records | Fast, but the test would decide what a scan returns, which is where three of the bugs were |
| `TestVolume` and the real loop | It has no faults, and real timeouts would make a seed slow and irreproducible |
| The simulator, with real files | Chosen. A seed takes about 0.4 s of CPU |

## Results

Each of the 17 mutations in `scripts/mutations/backup-model.toml` fails one of the first 200 seeds. Two survived at first. Random damage rarely met a new full backup just before retention, and the check of the changes knew only of writes.

It found [an unfinished full backup that a new chain skipped](bugs/new-chain-skipped-an-unfinished-full-backup.md), and [an unwritten sector that became lost](bugs/full-backup-omitted-an-unwritten-sector.md).

Of the seeds 1000 to 2499 and 3000 to 3799, two failed after those fixes. Seed 3362 retried a migration without a delay, before the signer had confirmed a loss. Seed 2192 showed that retention can report a missing backup after its count was raised. A full backup that it had kept only for some lost sectors then counts as kept, and refers to a deleted one for another sector. The report is true and nothing is lost, so the model permits it. At first it did so in every run after one with a lower count, which would also have hidden a wrong deletion. It now does so only while a kept full backup is one that an earlier run did not keep whole.

## What it does not reach

- The loop's threads, the library's driver and the commands. The test copies the loop's choice between an increment and a new chain, and submits the reader's copies itself. So only direct tests cover the loop's wait for an open full backup.
- An increment that omits a restored sector. Below 65,536 lost sectors, each increment reads them all again, which hides that. The list of changes has no such retry, and catches the same cause.
- A loss of the cache array. A 4 + 1 array decodes nothing after its second loss, unlike the real 7 + 6, and the attach then fails.
- Batches, backups of format 1, `--allow-older-copies`, offline migrations, calls on a restored volume, and a full disk's shorter retention in the loop.

## What the files cannot show

Two removals of a whole backup leave no trace, so the model drops that backup too.

- The newest backup, as [the guide](../docs/guides/backup.md) says.
- A full backup that was written beside the increments, if no backup has started between its publication and its removal. The directory is then as it was before that publication. Any later backup [names it](bugs/removed-parallel-full-backup-went-unnoticed.md).
