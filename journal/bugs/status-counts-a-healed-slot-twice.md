# `status` counts a healed slot twice

**Open.**

**Found by** a model tester of the standbys' leases, on real processes, in 2 of 2 runs.

**How it shows.** While a candidate without a lease remains beside the standby that healed the slot, `status` warns that "host h13 has 2 slots on standbys of h1, h2", although h13 has one slot.

**Cause.** Not traced. No fix was tried, and no test shows it.
