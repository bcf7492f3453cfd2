# `status` counts a healed slot twice

**Found by** a model tester of the standbys' leases, on real processes, in 2 of 2 runs.

**How it shows.** While a candidate without a lease remains beside the standby that healed the slot, `status` warns that "host h13 has 2 slots on standbys of h1, h2", although h13 has one slot.

**Cause.** The line counted occupied standbys.

**Fix.** It counts distinct slots.

**Test.** `a_slot_with_enclaves_on_two_standbys_counts_once`.
