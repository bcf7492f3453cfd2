# A cutover emptied the signer's memory

**Found by** a model tester, in the fix of [the same loss one step earlier](cutover-released-its-copies-at-the-retirement.md).

**How it showed.** Four enclaves of the target crashed soon after `migrate_to` had returned. The 2,272 sectors that the signer had not loaded again were lost, although it had had all in memory a moment earlier.

**Cause.** The hand-over wiped the source's values, and the target started empty.

| option | verdict |
|---|---|
| Load the target before the cutover | It needs twice the memory, and the importer's reads would no longer verify the members |
| Give the importer each verified value | It keeps every body that the signer overwrites during the copy, and a shortage could not free the volume |
| Move all values in the hand-over | The pause would grow with the volume |
| Move the table, and adopt its values in steps | Chosen |

**Fix.** The freeze proves the source's values equal to the target's, so the hand-over passes them on before the first call. The lines and the read cache enter the target's table at once. The resident values follow 1,024 at a time, unless their sector has been written or loaded. A close, a shortage, a fencing and a majority seal first finish that, and `wait_erased` wipes its sector's value in both tables.

A target keeps the whole volume if its source did, even if it did not fit beside it. The watch for a shortage applies as before.

The first version still wiped the values of a lost home at the retirement, and a model tester lost 39,800 of 40,000 sectors that way. They now wait for the hand-over too, and hold no close back. A write that never committed is not passed on.

**Cost.** No body is copied. Both indexes exist until the last step, at 32 bytes per sector. One cutover of 100,000 sectors at 2,000 updates/s took 44 ms, in a development build on 4 shared CPUs. It was not measured at full size.

**Tests.** `a_fourth_loss_of_the_target_after_the_cutover_loses_no_sector`, and the model's `migrated_values`.
