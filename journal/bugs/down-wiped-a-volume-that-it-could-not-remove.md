# `down` wiped a volume that it could not remove

**Found by** a model tester, by reading. A process test confirmed it.

**How it showed.** All slots of the other volumes were on hosts that are declared dead. `down` wiped its volume's members, and then failed with "no slot would remain on a host that is not declared dead", at every attempt.

**Cause.** Only the commit, which follows the wipe, checked that a host remains to decide layouts.

**Fix.** `down` checks that first, and says to erase the other volumes before this one.

**Test.** `down_wipes_nothing_if_only_slots_on_dead_hosts_would_remain`.
