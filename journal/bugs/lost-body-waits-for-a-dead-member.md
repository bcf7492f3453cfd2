# A lost body waits for a dead member

Fixed. It delayed calls and a restore.

**Found by** the simulator, in 3 of 20,000 seeds of `--level volume --limit majority`: 16815, 18059 and 19473 on ad385a8.

**How it shows.** A home is recovered, and one of its members dies before the members have proven its sectors lost. Until that member is replaced, a tombstone of that home reads as `Unavailable`, and the signer's restore does not finish.

**Cause.** The writer reports a body as lost, or a tombstone from its header, only after a proof of loss, and the silent slot could have the missing shard. By the code, the restore scan repeats a batch whose load timed out, so it does not reach the later sectors that the signer has in memory.

**Fix.** A member's answer without a shard has the header, so a read returns a tombstone from its first read quorum. The scan loads no home sector that has neither enough shards nor a copy, and returns to a batch that timed out only after the later ones.
A read of a lost body that is no tombstone still ends as `Unavailable` until the silent slot answers or is replaced, because `Corrupt` invites an overwrite.

**Wrong guess.** That moving the retry to the end of the scan suffices. A load that a caller waits for repeats without ever reporting its timeout to the scan.

**Tests.** `a_tombstone_of_a_recovered_home_is_readable_while_a_further_member_is_dead`, `a_restore_passes_a_lost_body_while_a_further_member_is_dead`.
