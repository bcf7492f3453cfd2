# `migrate_to` never returned if its target fell silent before the reservation

**Found by** a model tester of the library. Four members of a target's home paused after it was checked. Every other migration was then refused until the signer closed the volume.

**Cause.** The unlimited attempts that the cutover needs applied to the reservation too.

**Fix.** The reservation gets three attempts, and then ends as `Interrupted`.

**Test.** `a_target_that_falls_silent_before_its_reservation_ends_the_migration`.
