# A move onto a blank enclave's standby forgot the source's voter

**Found by** a model tester of healing, on real processes.

**How it showed.** `move --dead` gave a slot to the standby on which a blank enclave waited, while the source's member still voted. Once the target's daemon stopped too, `check-restart` and `move` called the source empty.

**Cause.** The layout names no abandoned member for a slot that stays on its standby, and any enclave there counted as the slot's member.

**Fix.** The layout names the listed member if the standby's enclave is blank, or if that member is the slot's first. Any later one [counts on every silent host](voters-on-dropped-standbys-were-not-counted.md).

**Cost.** None.

**Test.** `the_source_of_a_move_onto_a_refused_standby_is_not_empty`, which failed before.
