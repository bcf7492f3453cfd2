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
