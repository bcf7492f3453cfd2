# Restoring a backup without a silent rollback

## Problem

A backup is an old version by definition. Copying one back with `nbdcopy` revived a deleted wallet and lowered a counter. But without any backup, a power cut destroys every private key.
So a restored sector must either be proven current, or be impossible to use by accident.

## In place

A majority seal keeps each sector's header, so the [version proof](version-proof.md) can take a backup's copy like a home's.

| option | result |
|---|---|
| Hand the copy to a load, which fails on the body and then reads the header | Not built: one useless body read per sector, and an open operation for each |
| One operation for up to 4,096 copies, which reads only headers | Chosen |

The proof used to assert an open load. What it needs is that the entry was pinned from before the header's read and still has no value, so an offer pins the entries as its targets.
An unavailable home is an outcome per copy and no error, or one lost home would stop the restore of all others.

Writing the second caller showed three holes in the proof, which the first could not reach:

- A sector that a migration gave up is a lost tombstone of version 0.0, and a backup's unwritten sector has the same version. It would have "proved" that a lost wallet was never used.
- A copy without a body could replace a header that had one.
- The mark of an unverified sector must come from the stored header. The old volume's backup has the same version without the mark.

## The mark

| option | result |
|---|---|
| A bit of the counter | Release 0.3.0 compares only the whole version, and an older epoch wins. It would serve the sector |
| A flag in `SectorValue` | Every existing match on the content would keep compiling, and so keep serving |
| A bit of the epoch, and a variant of `SectorContent` | Chosen. That release reads a future epoch as corrupt, and each match must decide |

A lost unverified sector reports no version. A migration stores a loss as a tombstone with its version but without the mark, and the proof would then turn the unverified copy into a current one.
For the same reason, a restore imports every loss without a version.

### Unconditional writes

A blind write reads nothing, so it cannot roll anything back, and my first plan let it replace an unverified sector as it does a lost one.
But it can overwrite the only copy of a key that the application has not looked at, and "every call refuses" is a rule that a user can remember.
Refusing only if the sector happens to be in memory would be worse than either. So the write loads the sector first, in volumes whose genesis has an import source.
That costs a migrated volume one round trip per blind write of a sector that is not in memory, and other volumes one branch. A finer flag is impossible, because the genesis precedes the import.

### Accepting an unwritten sector

The design had every acceptance write a new version. For an unwritten sector that is a tombstone, which a signer takes for a deleted wallet: after `accept --all`, no wallet could have been created again.
It now keeps version 0.0. No increment has that change, which is harmless, because a restore marks the sector again.

## Into a new volume

The target is a migration's: importing from its genesis on, and activated only by the attachment that wrote it. An interrupted restore keeps no checkpoint, and the next one writes every sector again, because it may have another backup.

| question | answer |
|---|---|
| Read the sectors back, as a migration does? | No. A migration then retires the only other copy, and here the backup stays. A home's majority seal fails the attachment |
| Use `--import-from OLD` for both? | No. After a migration's retirement, its target has the only current copy, and a restore would overwrite it with an older one. The restore's target imports from a hash of the old id |
| Which epoch? | 65,536 above the backup's. Signers that attached after the last backup issued versions that outside records may have |
| Does a lost sector hide an earlier backup's copy? | No, unlike a missing or erased one. After a home's loss, every increment has its sectors as lost, and the earlier copies are the point of the restore |
