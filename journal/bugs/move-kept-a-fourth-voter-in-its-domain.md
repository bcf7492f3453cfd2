# `move --dead` gave a domain a fourth member

**Found by** a model tester of fixes, on real processes. [Keeping a voter on its dropped standby](dropped-standby-was-charged-twice.md) caused it.

**How it showed.** A slot voted on a dropped standby, in a rack with 3 other members. `move --dead` of its own host gave it to that standby's host for good, and the rack's reboot lost the array.

**Cause.** `place_slots` kept a slot in place without a domain check. A listed standby has reserved its room, but a dropped one has not.

**Fix.** A slot stays on a dropped standby only if the domain's other slots are below the limit. Otherwise it is placed like any other, at the cost of a refill.

**Test.** `a_move_keeps_no_voter_on_a_dropped_standby_in_a_full_domain`, which failed before. Its first version read a cached layout and passed without the fix.
