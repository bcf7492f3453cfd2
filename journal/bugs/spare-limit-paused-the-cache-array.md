# The homes' spare limit paused the cache array

**Found by** a model, on 54 machines: 3 of 10 fills failed with "writes pause at the spare limit".

**Cause.** `--spare-limit`, and the limit to which `create` lowers itself, went to the cache array too. With a limit below its lines, one lagging member paused every write of the volume.

**Fix.** The cache array always reserves a spare for each line. A volume that exists keeps the limit of its layout, until a migration.

**Test.** `a_silent_cache_member_pauses_no_write_at_the_spare_limit_of_the_homes`.
