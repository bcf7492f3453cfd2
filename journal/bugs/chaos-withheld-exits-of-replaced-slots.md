# A chaos run withheld the exits of every slot that it had once replaced

Found by a model tester, with `chaos --seed 2 --arrays 6 --seconds 80`. Fixed. Only fault tests were affected.

`replace` and `hidden-members` start a member that gets no list of dead members, as from a hostile host. The slot kept that setting until the next layout, which a chaos run never has.
A later `cache-loss` in such a slot therefore had no observed exit, and the cache array rightly waited for `recover`. The tests' runs were too short for a second `cache-loss`.

The setting now ends with the member that it was for.

Test: `the_cache_array_recovers_by_itself_in_slots_whose_members_were_once_hidden`.
