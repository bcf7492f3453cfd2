# A discard took effect before the batch that preceded it

Two model testers, of the library and of client histories, found this independently. It needs no fault.
Just after `attach`, one thread called `write_batch([X, Y])` and then `discard(X)`. Both succeeded, and so did `wait_erased`, yet X read as written: in 111 of 120 attaches with 8 homes.

## Cause

`attach` returns before the homes have attached. An operation waited for its homes first, and joined its lock queues afterwards. The discard needed fewer homes, so it locked first.

`update_many` had the same mistake by design. It loaded its sectors before it locked them, so a later discard overtook an update that stored a key, at any time.

## Fix

`open_operation` joins the lock queues, before any other wait. The two locking steps are gone. `update_many` starts its loads at admission, so that they still overlap.

Tests, in `ramvault-protocol/tests/volume`: `a_discard_does_not_overtake_a_batch_that_waits_for_a_home_to_attach` and `a_discard_does_not_overtake_an_update_that_loads_another_sector`.
`a_load_holds_no_lock` asserted the overtaking. `queued_updates_load_their_sectors_in_one_round_trip` replaces it, and checks what the old order was for: a queue of cold transfers costs one round of loads. `a_load_delays_only_the_later_writes_of_its_own_sectors` has its other assertions.

## Cost

A write now waits behind an earlier batch or update of its sector that waits for another home: normally for one round trip, and at most until that call's timeout.
Such a call fails as soon as its home is known to be unavailable (`an_update_on_an_unavailable_home_releases_its_sectors_of_other_homes`). The latency of transfers was not measured again.
