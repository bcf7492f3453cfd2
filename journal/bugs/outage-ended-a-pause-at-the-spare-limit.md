# Each outage of the signer's link passed the spare limit

**Found by** a model tester of the core. With a limit of 1,000 and one dead machine, four outages of 3.5 s left 9,212 spares. Afterwards 89 of 200 reads timed out.

**Cause.** The writer ignored the flag of a silent member, so with all silent it reported the end of the pause. The volume then sent its paused writes. When the pause resumed, a window of them was exempt, and the rest blocked the reads of their sectors.

**Fix.** A pause ends only while the writer has a read quorum.

**Test.** `an_outage_of_the_writer_does_not_end_a_pause_at_the_spare_limit`. The tester's case stays at 1,015 spares, and no read fails.

**Cost.** Until a read quorum answers again, errors name a pause that may have ended.
