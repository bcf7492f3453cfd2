# An earlier release's move onto standbys showed no retirement

**Found by** a model tester, by reading.

**How it showed.** It was not run on real processes. If `move --dead` of 0.4.0 left every slot on the standby that had healed it, the source did not count as retired. It could get members again when it returned.

**Cause.** The [inference](../retired-hosts.md#earlier-releases) went by `abandoned_join_segment`, which such a move clears.

**Fix.** `prefill` counts too, which that move sets.

**Test.** `a_dead_host_whose_slots_stayed_on_their_standbys_counts_as_retired`.
