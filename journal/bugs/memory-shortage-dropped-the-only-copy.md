# A memory shortage freed the only copy

A model tester cut the power of four machines beside an idle signer, and lowered its available memory for 2 s. It freed the volume, and 4,096 of 4,096 sectors were lost.

**Cause.** It kept the memory only for a home that was reported unavailable. A member counts as silent only with an open request, and an idle signer has none.

**Fix.** It frees the volume only after [a new confirmation](../only-copy.md) of each array that has bodies in memory.

**Cost.** One round trip, and no relief during an outage.

**Test.** `a_memory_shortage_frees_a_silent_home_only_after_its_restore`. Three tests of the freeing now run that round trip.
