# Lost sectors kept every cache line

**Found by** the simulator, with seed 27021997621 on 5397e833.

**How it showed.** A majority seal of a cache array with 2 lines lost the bodies of both, and their signer had crashed. With `WriteRouting::AlwaysCache`, each write of another sector then failed as `Overloaded` after its timeout.

**Cause.** A lost line hides its home's older copy, so eviction never frees it. The default routing sends a write without a line to its home, and `AlwaysCache` waited.

**Fix.** Once a sector has read as corrupt, `AlwaysCache` also sends a write to its home if no line is free.

**Open.** A batch across homes needs lines with any routing. It fails until the operator restores or overwrites some lost sectors. That takes a cache so small that one signer's unstable writes fill it.

Eviction could free such a line by storing a record of the loss at the home, as a migration does. That was not built: it overwrites the older copy, which can be the last one of a private key, only to admit a batch.

**Tests.** `a_write_goes_to_its_home_if_lost_sectors_have_every_line`, and `a_batch_across_homes_commits_although_lost_sectors_have_every_line`, which is expected to fail.
