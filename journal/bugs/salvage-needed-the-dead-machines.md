# A salvage needed the dead machines

**Found by** a model tester, on real processes, before any release.

**How it showed.** Seven machines of the cache array stayed off, and a home on other machines was healthy. No command could export it.

**Cause.** The salvage skipped only a cache array that reports its loss. That takes a blank enclave in each dead slot, and so a machine for each.

**Fix.** `export --salvage --cache-dead` is the operator's declaration for that one export. It is refused while most cache members vote, because those can recover the lines. No program can tell a machine that is off from one that is cut off, so the default still refuses.
The tester's machines also held a home, which then failed the export. With the option, a silent home's sectors are listed as missing, and the command publishes the backup and exits with 1, so that no script erases a home that was only cut off.

**Rejected.** Counting the slots of `declare-dead --hosts` as lost. That declaration gives up no member, and the state `lost` also permits `down --lost` and a restore.

**Cost.** A wrong declaration fences the signer on the homes, and the backup lacks the lines. It erases nothing, but the next attach has the salvage's epoch and is fenced. It also [spoiled later increments](increments-after-a-salvage-lacked-the-lines.md).

**Test.** `a_salvage_skips_a_silent_cache_array_that_is_declared_dead_and_lacks_a_majority`.
