# A voter on a dropped standby was charged twice

**Found by** a model tester of hosts, on real processes. [Counting such voters](voters-on-dropped-standbys-were-not-counted.md) caused it.

**How it showed.** `move --dead` of the slot's own host failed with "does not fit in memory", although the target already ran the slot.

**Cause.** Placement kept a slot in place only on a listed standby, so it asked for the memory of a second member.

**Fix.** `find_standby_host` also returns the host of the listed member on a dropped standby. The source's slots, the placement and each step use it.

**Not covered.** Until that `move`, nothing restarts the member after a crash, because the layout has no room for it. `assign-standbys` does not list its address again.

**Test.** `a_move_keeps_a_voter_on_its_dropped_standby`, which failed before.
