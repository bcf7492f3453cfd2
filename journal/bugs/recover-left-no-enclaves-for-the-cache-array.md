# `recover` left no enclaves for the cache array

**Found by** a model tester of the seals. After 6 of 13 machines had died, `recover --all` sealed the home and gave it 13 voters. The cache array stayed at 7, so the volume refused every call, although the hosts had capacity for 10 voters in each.

**Cause.** The plan placed all slots of one array before the next, and the cache array was last.

**Fix.** The plan first gives each array a read quorum, starting with the cache array. Only then does it place the other slots.

**Cost.** With too few enclaves for every slot, a home now gets fewer voters than before.

**Test.** `every_array_gets_a_read_quorum_before_any_gets_more_and_the_cache_array_comes_first`.
