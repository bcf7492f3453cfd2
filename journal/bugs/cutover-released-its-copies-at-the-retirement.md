# A cutover released its copies at the retirement

**Found by** a model tester, in the fix of [the same loss one step earlier](cutover-dropped-the-only-copy.md).

**How it showed.** Four shared enclaves crashed while the target was being activated. All 2,800 sectors were lost in 5 of 6 runs, and `close` succeeded.

**Cause.** The retired source kept its values by the rule of a fenced signer, which releases them at the array's next quorum. That came about 1 ms after the retirement.

**Fix.** While the export is frozen, no quorum releases a value. The hand-over releases all, and a failed migration asks each array again.

A second reader found that a fenced writer ignored the repeated probe, so that `close` could have waited for good. Each of its probes now starts anew (`each_probe_of_a_fenced_writer_reports_a_quorum`).

A fourth loss after the hand-over still lost sectors, [until the values moved to the target](cutover-emptied-the-signers-memory.md).

**Test.** `a_fourth_loss_of_both_volumes_in_a_cutover_loses_no_sector`, now also in step `Activate`.
