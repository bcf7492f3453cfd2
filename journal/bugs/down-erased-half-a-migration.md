# `down` erased half of a migration

Found by a model's independent reading of the code. Between the source's retirement and the target's activation no signer is connected, so `down` needed no `--force`.
The target can only become active by asking its source, so erasing either one lost everything.

`down` now refuses an importing volume, and a migrated one until `migrate` has noted its success in that directory. `down_does_not_erase_the_source_of_an_unfinished_migration` is the test.
