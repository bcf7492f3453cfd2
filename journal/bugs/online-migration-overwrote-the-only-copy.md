# An online migration overwrote the only copy after a pause of its target

**Found by** a model tester, on real processes, in 3 of 3 runs.

**How it showed.** The source had a fourth loss during `migrate_to`, so the target had the only copy of what was copied. After `recover`, the repeated call kept those copies. But if 4 members of the target paused for 6 s, it replaced one batch of 500 with lost sectors, and succeeded.

**Cause.** A batch remembers the first value that it reads of each sector, or it would never finish one that the signer keeps writing. It also remembered the stand-in for a lost sector when the target's read had failed. The next pass took that for a successful read, so it skipped the rule that keeps a copy of the lost version.

**Fix.** A batch remembers only values that the source has returned.

**Cost.** One more read of the source for each lost sector.

**Test.** `a_batch_keeps_the_only_copy_through_an_outage_of_the_target`.
