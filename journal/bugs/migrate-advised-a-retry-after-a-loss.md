# `migrate` advised a retry after a permanent loss

**Found by** a model tester, on real processes.

**How it showed.** After the loss of the source's cache array, or of a target's array during the copy, `migrate` ended with "Run the same command again to continue". A silent cache array made it offer every sector to be given up.

**Cause.** The protocol reported every failed call as `Interrupted`, and the command picked out the losses of two steps. The error named no volume, so the command guessed it from statuses.

**Fix.** Every failed call passes through `Migration::create_error`, which returns `LostArray` with the volume and the array. Sectors are listed only if each failure names the sector or its home.

**Tests.** `the_loss_of_an_array_in_any_step_is_reported_as_permanent` and `a_silent_cache_array_offers_no_sector_to_be_given_up`.
