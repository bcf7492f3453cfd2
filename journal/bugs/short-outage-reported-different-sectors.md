# A migration reported intact sectors as different after an outage

**Found by** a model tester of the library. Four members of a target's home paused for about 9 s, and `migrate_to` failed with `DifferentSectors`. By reading, `migrate` would have offered to discard them.

**Cause.** The copy stops after five passes that finish no sector. If the outage ended before the fifth, that pass wrote the sectors, and none verified them.

**Fix.** The first pass without a failure is always followed by another.

**Tests.** `an_outage_that_ends_before_the_last_pass_reports_no_different_sector` and `a_longer_outage_or_a_lost_write_stops_the_copy`.
