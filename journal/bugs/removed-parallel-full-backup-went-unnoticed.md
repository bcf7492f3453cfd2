# The removal of a full backup beside the increments went unnoticed

**Found by** the design of [the model test](../backup-model.md), which had to excuse it.

**Schedule.** A sector is written between the snapshots of increment 2 and of the full backup beside it. Increment 3 has the sector as lost or missing. The full backup's directory is removed.

**Effect.** The reader gave the sector's state from increment 2, with no warning.

**Cause.** Increments continue without such a full backup, so that a damaged one can be moved away. No manifest recorded that it had existed.

**Fix.** Each increment names the newest published full backup. A full backup with lost or missing sectors names the previous one too, because all increments between them may have finished first. When the search passes a named backup that is gone, it fails if a sector is still undecided and the next increment could not read it. The names use the existing list of references, so the encoding is unchanged.

| option | verdict |
|---|---|
| Let the first increment name the open full backup | That backup can fail, and every restore would then miss it |
| Refuse every chain that lacks a named full backup | A damaged one could no longer be moved away |
| Refuse only for the sectors that may need it | Chosen |

**Wrong guess.** That a second reference in the search's queue is enough. The increments' chain comes first, and had decided the sector by then.

**Cost.** About 40 bytes in each increment, by calculation. A dry run without the full backup decrypts the chain twice. Until one more backup starts, the removal is that of the newest backup, which no file shows.

**Tests.** `a_removed_parallel_full_backup_fails_the_read_of_a_sector_that_needs_it` and `a_removed_parallel_full_backup_does_not_matter_if_the_increments_have_its_states`. The model test no longer excuses the case, but does not reach it either: without the names in the increments, its seeds 0 to 1699 still pass.
