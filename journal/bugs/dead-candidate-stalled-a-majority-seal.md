# A dead candidate stalled the cache array after a majority seal

**Found by** a model tester, by reading. No release had it.

**Schedule.** Four members of the cache array exit. One slot has a filled candidate on another host, which dies too. Within 3 s, the hosts' joiners ask for a majority seal.

**Effect.** The seal preferred the candidate's table, and listed the dead candidate instead of the live joiner. A refill from 9 voters needs every listed member to respond, and the slot's host had not seen that candidate exit. So no second seal was permitted, and the volume waited for `ramvault recover`.

**Fix.** In an array without spares, a joiner precedes a candidate. A majority decodes every sector there, so the table adds nothing.

**A home keeps the old order,** because nine voters need that table. At first, `recover` so timed out if the candidate had died in the 3 s before, and a second run removed it.

A home's seal now waits until each such candidate has repeated its request since the order, or its request has expired. That is safe: it lists exactly the candidates that an order 3 s later would have listed, and a live one repeats its request within 0.5 s.

**Cost.** `recover` takes up to about 1 s longer beside a live candidate, and 4 s beside a dead one. A candidate that dies during the seal is a further loss, and needs a second order.

**Tests.** `a_dead_successor_does_not_stall_the_cache_array` and `one_order_recovers_a_home_whose_successor_has_just_died`. `a_second_order_recovers_a_home_whose_successor_dies_during_the_seal` replaces a test that required the dead candidate to be listed.
