# The homes' spare limit paused the cache array

**Found by** a model, on 54 machines: 3 of 10 fills failed with "writes pause at the spare limit".

**Cause.** `--spare-limit`, and the limit to which `create` lowers itself, went to the cache array too. With a limit below its lines, one lagging member paused every write of the volume.

**Fix.** The cache array always reserves a spare for each line. An older volume keeps the limit in its layout, and a host ignores it there, so each cache member that starts gets the full reserve. The limit only pauses writes, so members may differ in it.

**Cost.** A host plans up to 82 MB more for each such member than `create` reserved. It is resident only while a member lags.

**Tests.** `a_silent_cache_member_pauses_no_write_at_the_spare_limit_of_the_homes` and `a_cache_member_of_an_older_volume_gets_no_reduced_spare_limit`.
