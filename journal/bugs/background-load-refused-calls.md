# The background load made an idle signer refuse calls

A model tester of the library set `keep_volume_in_memory` and `max_open_operations` = 128. Until the volume was loaded, 99.9% of single calls failed as `Overloaded`.

Open loads count toward that limit, because they outlive a cancelled operation. The count included the 128 of the background load, and those of eviction. It now has only the loads that operations started.

Test: `the_background_load_does_not_count_toward_max_open_operations`.
