# A new chain skipped an unfinished full backup

**Found by** the [model test](../backup-model.md), in its first 60 seeds.

**Schedule.** A full backup is being written beside the increments. A file of the chain is damaged, so the loop starts a new chain, which has some sectors as lost or missing. The full backup finishes afterwards, with newer states of them than any increment has.

**Effect.** The new chain's [references](../backup-fallbacks.md) named an earlier backup. The reader never opened the full one, and retention was free to delete it. The seed showed a refusal although that backup was intact; after a repair of the file, the reader would give the older states.

**Cause.** A reference asserts that no backup in between has a state. The writer knew only the published ones.

**Fix.** Before it starts a new chain, the loop waits for its open full backup, and loads the chain again. A successor deletes its predecessor's unfinished directories first, so those are never published. A reader that also tries the full backup of the same number would not suffice, because a reference can skip that whole chain.

**Cost.** After damage, no increment is written until the open full backup has finished. A new chain had that cost too, and is now often unnecessary.

**Test.** `no_new_chain_starts_beside_an_unfinished_full_backup`.
