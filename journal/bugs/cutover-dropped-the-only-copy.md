# A fourth loss in an online cutover dropped the only copy

Found by a model tester, on real processes. The source and the target shared their enclaves, and four of those crashed at the retirement. The signer had every sector in memory, but all 2,800 were lost after `recover`, and its close succeeded.

**Cause.** The source's cache array retired, and after 5 s the retirement no longer waited for the silent homes. A signer kept its values only if another one had fenced it, and took the target for a second copy. A cutover that failed before the retirement wiped them too.

**Fix.** The end of a cutover keeps the values as [a fenced signer](../only-copy.md) does, and rewrites a recovered home. The hand-over releases them, because each array of the target has just shown a quorum. Making the retirement wait for the homes was rejected: one silent home of the source would stop a migration to a healthy target.

**Cost.** One confirmation per array, beside the activation.

**Tests.** `a_fourth_loss_of_both_volumes_in_a_cutover_loses_no_sector` and `a_source_home_without_a_quorum_holds_neither_the_cutover_nor_the_close_back`.
