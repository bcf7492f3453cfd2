# A hidden volume can serve beside its restored copy

**Found by** a model, when it designed restores. Open, and impossible to fix completely.

**How it shows.** The host hides every member of a volume, the operator restores a backup into a new one, and the host ends the partition. Both volumes serve the same keys.

**Proof.** Take three runs, in which only enclaves' memory is trusted.

1. Every member loses power. The restore must succeed, or backups are useless.
2. The host hides the members and their signer, and nobody restores. They must keep serving, because they have a quorum and no fault.
3. The host hides them, and the operator restores.

The restore gets the same messages in 3 as in 1, so it succeeds. The old members and their signer get the same messages in 3 as in 2, so they serve.

A lease would break run 2, and needs a grantor that survives the power cut, cannot be rolled back, and has a trusted clock. A marker in the backup directory fails because the host serves that disk. Either way the decision needs trusted durable state outside the volume, such as the blockchain, which is why each restored sector refuses until the application has reconciled it.

**What is fixed.** With honest hosts, the same outcome needed only a mistake. `restore` took paused or cut-off members for lost, and [ignored successors and sibling restores](restore-duplicated-a-migrated-volume.md). It now refuses those, and `down --lost` refuses while a listed host is silent. What remains is a volume on hosts that do not answer or that lie, and for that `restore` asks.

**Tests.** `a_volume_that_was_hidden_during_its_restore_serves_no_more` is run 3, and is expected to fail. `a_paused_volume_and_an_intact_home_do_not_pass_for_lost` has the fixed part.
