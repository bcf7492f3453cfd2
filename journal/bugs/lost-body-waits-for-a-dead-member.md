# A lost body waits for a dead member

**Open.** It delays calls and a restore.

**Found by** the simulator, in 3 of 20,000 seeds of `--level volume --limit majority`: 16815, 18059 and 19473 on ad385a8.

**How it shows.** A home is recovered, and one of its members dies before the members have proven its sectors lost. Until that member is replaced, a tombstone of that home reads as `Unavailable`, and the signer's restore does not finish.

**Cause.** The writer reports a body as lost, or a tombstone from its header, only after a proof of loss, and the silent slot could have the missing shard. By the code, the restore scan repeats a batch whose load timed out, so it does not reach the later sectors that the signer has in memory.

**Test.** Those seeds.

**Not tried.** Answer a tombstone from its header without a proof. Let the scan continue past such a batch.
