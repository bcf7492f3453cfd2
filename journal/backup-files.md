# Backup files and the backup loop

## Problem

A power cut destroyed every key, and the runbook pointed to records that nothing produced. The backup that a user improvised with `nbdcopy` was in plaintext, revived a deleted wallet and lowered a counter.
The targets: a full export of 3 million sectors (12 GB) in 15 s with the update p99 within twice the steady one, increments every 5 s within 1.2 times, and a new volume at most 10 s behind.
The host owns the backup disk. [restore.md](restore.md) covers what the volume does with the copies.

## Decisions

| question | options | choice |
|---|---|---|
| Where does a full backup sit in the chain | A link like any other, or beside the increments | Beside them. As a link, it stops the increments for 15 s, so the newest backup is 20 s old at each full one. It takes its snapshot between two increments, and names the first as its parent. A damaged full backup can then be dropped without a gap |
| How is a fork prevented | A lock file, the tip's hash in a sector, or a rename that cannot replace | The rename of a directory onto the next number. A lock outlives a dead signer's machine, and a sector would take one from the application and be lost with it. The loser reads the directory again. Both candidates were true snapshots, so which one wins does not matter |
| When may a part's plaintext be used | While it streams, with the hash checked at its end, or after the check | After. `age` does not authenticate the sender, so the host can encrypt records of its own, and a copy with the right version would pass the version proof. A check before the restore is not enough either: the host can swap the file afterwards. So a reader holds a whole part, and parts have 16 MiB |
| How do several threads share a scan | Each takes batches under a mutex into its own part, or one thread cuts parts for a pool | The latter. Parts are full, a small increment is one file, and the sectors are passed by reference, so the only copy of the plaintext is the chunk that `age` wipes |
| How does a restore find each sector's newest record | An index in each manifest, or reading newest first with a bitmap | The bitmap. An index would show the host which wallets are active. Threads decrypt ahead, and one takes their parts in order |
| Does a lost sector hide earlier copies | Like a missing one, or not | It does not. A signer that restarts after `recover` and before `restore` writes a full backup in which every sector is lost. The search goes on into older chains, and ends at a tombstone, so that no deleted key returns |
| What does retention keep | The last N chains, or also those that may have a lost sector's body | The latter. In the case above, two full backups would delete the only copy of every key. Stopping retention while anything is lost would fill the disk for one sector. So a manifest lists its lost sectors, and a chain stays while a sector that was lost during it is still lost |
| When is a full backup due | By time, or also by size | Also once the increments are as large as the full one. By calculation, an hour of increments at 20,000 distinct sectors a second is 295 GB, which no restore reads in 60 s |
| Are empty increments written | | Yes. Otherwise an auditor cannot tell an idle signer from a dead loop |
| What does `--dry-run` attach | The volume, to count what would return, or nothing | Nothing. Even an attach that spares a connected signer fences a paused one, and a restore in place is harmless anyway |
| Are trailing zeros trimmed | | No. The file size would depend on the content, for a gain that depends on the application |
| Which key does `backup-key` make | Classic or post-quantum | Post-quantum: the `age` crate deprecates classic recipients, and the host can record a backup for decades. Both are accepted |

## Measurements

`scripts/benchmark-backup`, on a 32-core AMD EPYC: 13 hosts on loopback, 3 million sectors on 64 arrays, 20,000 updates/s, and backups in tmpfs. Each row is one run, so no range is known.
A p99 is the median and the highest of the seconds' p99, in ms. The sandbox's CPUs waited 24 s of 2,411 s for the host in the first run, and 10 s of 699 s in the second, which has only the third row.

| step | time | p99 before | during | after |
|---|---|---|---|---|
| scan, of a volume in the signer's memory | 1.5 s | 1.6, 1.9 | 3.0, 3.0 | 1.4, 1.9 |
| full backup, 4 threads at niceness 10; then increments | 19.6 s | 2.0, 2.1 | 3.1, 7.9 | 1.7, 4.1 |
| full backup, 2 threads at niceness 0; then increments | 16.6 s | 2.1, 3.8 | 2.3, 4.6 | 2.0, 3.4 |
| 5 of 13 machines: `recover`, then `restore`, with no sector left lost | 50.0 s + 18.7 s | | | |
| every machine: `down` and `create`, then `restore` | 3.0 s + 15.3 s | | | |

With increments every 5 s, the newest backup was at most 5.5 s old.

Both full backups miss 15 s. Two threads wrote 0.37 GB/s each, and on 12 other cores four threads wrote 4 GB in 2.9 s, which is the same per thread. So the default is 3 threads, which takes 11 s by calculation, and is not measured.
Why four took 19.6 s is not traced: that run also had the lower priority, and was the first to touch the machine's memory. The scan is not the limit. The next lever is the work per byte: `age` copies and wipes each chunk, and SHA-256 follows.

The fourth loss misses 60 s because of `recover`, which refills five members of every array with cells that have no body. These runs predate a [fix of its loss proofs](bugs/loss-proofs-took-quadratic-time.md). On one host, whose repair budget all five share, a million sectors took 22 to 27 s.
A restore that takes a lost home's sectors in a migration waits 30 s for that home to retire, as any such migration does.

## Wrong guesses

- That the credential outlives the volume. The runbook for a power cut starts with `down --force`, which deletes it, and with it the only key that verifies the backups. `down` now leaves the public half, which also lets an auditor work without the power to fence.
- That restoring every lost sector heals the array. The first chaos run with backups timed out with one damaged cell on each refilled member. The sector had a line, so the offer found it intact, but its home's older copy had no body, and a hot line is never evicted. A live signer scans the home at the majority seal. One that attaches later did not, and now does at its first offer.
- That backups should run at a lower priority. On a saturated machine, a debug build then needed 9.5 s for 400 MB. On an idle one, the run with niceness 10 was slower and had the higher p99. No priority is changed now.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Back up a running signer

The example signer and `ramvault serve` take these options. The first turns backups on, from the attach on.

| option | default | meaning |
|---|---|---|
| `--backup-recipient KEY` | none | a recipient, or a file of them |
| `--backup-dir DIR` | `ramvault-backup` | gets a subdirectory for each volume |
| `--backup-seconds N` | 5 | time between increments |
| `--backup-full-seconds N` | 3600 | longest time between full backups. One is also due once the increments are as large as the last one, and at least 256 MiB |
| `--backup-keep N` | 2 | full backups to keep, with every increment since the oldest |

Another Rust signer uses the crate `ramvault-backup`. Its `BackupArguments` adds the same options to a `clap` parser.

```rust
let options = BackupOptions::new("/var/backups/wallets", Recipients::load(&[RECIPIENT])?);
let backups = BackupLoop::start(&volume, options)?;
let metrics = volume.encode_metrics() + &backups.encode_metrics();
backups.stop()?; // writes a last increment
```

- Each backup is a snapshot: it has every write below one version and none above, so it splits no batch.
- Increments continue while a full backup is written, and are written also when nothing has changed.
- A restarted signer, a standby and `export` continue the chain that they find in the directory. Of two that try at once, one fails, so the chain does not fork. The directory needs an atomic `rename` and `fsync`.
- A damaged chain, or a change of the recipients, starts a new chain. After a migration or a restore, the new volume starts its own. Nothing deletes another volume's backups.
- Retention runs after a full backup, and deletes nothing unless the newest chain is intact. While a sector is lost, it also keeps the backups that may have its body.
- No call waits for the disk. A slow disk makes the backup older, and a failed backup is removed and tried again.

Plan disk space for `2 × (keep + 1)` times the written sectors: 72 GB for 3 million. Keep the directory where the volume's power cut does not destroy it. To copy it elsewhere, skip the names that start with `.partial-`; the others never change.

`ramvault export` writes one backup while the signer is stopped: an increment if the directory has a chain, unless `--full` is given. It deletes no backup.

### Monitor and test

| metric | meaning |
|---|---|
| `ramvault_backup_age_seconds` | time since the snapshot of the newest durable backup: what a total loss would cost now |
| `ramvault_backup_full_age_seconds` | the same for full backups |
| `ramvault_backup_restorable` | 1 if the directory has a chain with valid manifests and file sizes |
| `ramvault_backup_failures_total`, `ramvault_backup_written_bytes_total` | counters. The signer logs each failure |

| alert | fires when | do |
|---|---|---|
| `RamvaultBackupStale` | the age is above 60 s, or no chain is restorable, for 2 min | Check the disk's space and speed, and `status`. Raise the threshold with `--backup-seconds` |
| `RamvaultBackupFailing` | a backup or a deletion has failed in the last 10 min | Read the signer's log |
| `RamvaultFullBackupStale` | the newest full backup is 3 hours old, so retention frees nothing | Make room for one more full backup |

The host can lie to the signer about the disk. So test a copy regularly, on a machine that may have the identity:

```sh
ramvault restore backups --identity identity --volume-key volume.pub --dry-run --max-age-seconds 600 --json
```

That verifies and decrypts the whole chain, and contacts no host and no enclave. It fails with one of these causes, as a real restore does before it changes anything:

| cause | meaning |
|---|---|
| `truncated`, `altered` | a file's size, hash or signature is wrong |
| `missing` | a file, or an increment before the newest, is gone |
| `reordered` | a backup is under another's name |
| `forked` | a backup does not continue the one before it, as when two copies of the directory were mixed |
| `foreign` | the backups are of another volume |

A restore never settles for an older state by itself. `--until N` ignores the backups after number `N`. If a full backup is damaged, move it away: the one before it and the increments give the same state. That excludes one that starts a chain, as after `export --full`, and `--backup-keep 1`.

**Nothing in the files shows that the newest backups are withheld.** In place that costs only lost sectors. After a total loss, compare the printed version and age with your monitoring.

### Files

```
DIR/VOLUME_ID/0000000001-full/{manifest, part-000000.age, ...}
              0000000002-incremental/...
              .partial-EPOCH-*/             unfinished; the next signer deletes it
```

| file | content |
|---|---|
| part | An age file of up to 16 MiB of records: sector, version, state, and the 4,096 bytes of a written sector. Parts are encrypted and decrypted in parallel |
| manifest | The volume, the range of versions, the parent's hash, the time, the recipients, counts, the indexes of lost, missing and erased sectors, and each part's size and SHA-256. It is signed, and not encrypted |

The files are synced, and then their directory is renamed, so a crash leaves no backup that is incomplete. A restore uses no byte of a part before it has checked the hash, because anybody can encrypt to a recipient.
