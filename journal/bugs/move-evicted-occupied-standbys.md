# A move evicted the voters on its target's standbys

**Found by** a model tester of planned work.

**How it showed.** A host died during a `move`, and its slots healed on the move's target. The move's next steps removed those standbys, and their slots were vacant for a grace period.

**Cause.** The targets were planned once, and each generation made room by dropping standbys, occupied ones too.

**Fix.** `commit_layout` checks the domain limit for each moved slot against the status of that step. The command stops, and its rerun plans again.

**Test.** `a_move_stops_when_healed_slots_have_filled_its_target`.
