# A dead candidate stalled the cache array after a majority seal

**Found by** a model tester, by reading. No release had it.

**Schedule.** Four members of the cache array exit. One slot has a filled candidate on another host, which dies too. Within 3 s, the hosts' joiners ask for a majority seal.

**Effect.** The seal preferred the candidate's table, and listed the dead candidate instead of the live joiner. A refill from 9 voters needs every listed member to respond, and the slot's host had not seen that candidate exit. So no second seal was permitted, and the volume waited for `ramvault recover`.

**Fix.** In an array without spares, a joiner precedes a candidate. A majority decodes every sector there, so the table adds nothing.

**A home keeps the old order.** Nine voters need that table, and a closed session or a late request does not prove that the candidate is dead. If it is, `recover` reaches its timeout, and a second run removes the candidate.

**Tests.** `a_dead_successor_does_not_stall_the_cache_array`, `a_second_order_recovers_a_home_whose_successor_has_just_died`.
