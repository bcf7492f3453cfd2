# Lost and missing sectors in backups

## Problem

A full backup can lack the state of a sector: the volume has lost it, or its home did not answer. The last state is then in an earlier chain. Retention must keep that chain, and must still delete the chains after it, or one lost sector fills the disk and keeps every deleted key. So the directory has gaps, and the reader has to tell them from a backup that is damaged or withheld.

Format 1 inferred both from the sets of lost sectors and their highest version. Five bugs came from that: [a missing sector](bugs/missing-sector-hid-its-backed-up-value.md), [a read error](bugs/read-error-made-retention-delete-the-only-copy.md), [a second loss](bugs/second-loss-made-retention-delete-newer-copies.md), [a damaged earlier backup](bugs/damaged-earlier-backup-was-skipped.md) and [unused sectors](bugs/lost-home-turned-unused-sectors-into-lost.md).

## Rule

The signer states what it knows, and the reader and retention follow the same statements.

- Each manifest has `absent_sectors`: sectors of which this backup has no state. A full backup lists its lost and missing sectors. An increment lists those of the newest full backup, less the ones that it has a state of. Any such set is true, so a wrong choice costs only disk.
- Each full backup has `fallbacks`: for each absent sector, the newest backup that may have a state of it. That is the preceding backup, unless every backup of the preceding chain lists the sector as absent. Then the reference of that chain's full backup is inherited.
- Each increment names the newest full backup, so that the reader [notices its removal](bugs/removed-parallel-full-backup-went-unnoticed.md).
- The reader follows the references of the sectors that are still undecided, and fails at anything that it cannot read. Retention keeps every chain that the references of a kept full backup reach.

A loss keeps one chain, or two if an increment finished before the first full backup that had the loss: that increment could not list the sector.

## Options

| option | verdict |
|---|---|
| Keep every backup while a sector's version is unknown | A lost home's sectors never have one. The disk fills within hours, and backups of the other homes end |
| Fail at every gap, without a new format | Retention's own gaps would fail every restore after a lost home |
| List the sectors that each increment has | It shows the host which wallets are active |
| Let increments list only the lost sectors that they have a state of | Smaller, but absence then counts as proof. An increment that did not know of the loss would be skipped |
| Copy the old state into the next full backup | The signer cannot decrypt its backups |
| One reference for each full backup | A sector that stays lost would keep every chain that a later fault refers to |
| Signed references for each set of sectors | Chosen |

## Format 1

Its manifests have no references, so the search continues at the preceding backup. A gap is accepted if the nearest earlier full backup has the same sectors as lost, because the retention of that format left such gaps. Only there can a deleted backup still go unnoticed (`a_withheld_chain_of_format_1_between_equal_losses_fails_the_read`, expected to fail). The two directories have the same files, so no reader can tell them apart. No chain with a backup of format 1 is ever skipped by a reference.

## A backed-up sector that is missing later

A model tester once saw a sector with a backed-up value come back as missing. That run's files were not kept. By the code, the reader gives a missing sector in two cases only:

- The newest earlier state is an erasure. `wait_erased` wiped the value during that snapshot, and the home was silent before any backup could read the value that replaced it. An earlier copy would bring back a deleted key (`an_erasure_hides_earlier_copies_from_a_missing_sector`). The tester's checker skipped erased records, so it reports this case as a loss.
- The volume's subdirectory has no state of the sector. The first backup after a migration, or on a standby's own disk, met a silent home. The value is still in the earlier directory.

Neither gives an outdated value: the sector is restored as lost.

## Cost

- Backup format 2. Release 0.4.0 cannot read it.
- While sectors are lost, each increment has their bitmap: by calculation at most 384 KB for 3 million sectors.
- Retention reads the newest chain back after each full backup, on one thread.
- A restore whose newest full backup has lost or missing sectors decrypts its backups twice, because only the plaintext shows which earlier ones it needs.
