# A filled successor never checked its cells

**Found by** a model tester's reading of the core, and then shown by a schedule.

**How it showed.** A successor can wait hours for its margin. A cell that was damaged meanwhile stayed unseen, and the handover replaced an intact member with a damaged one.

**Cause.** Only voters ran the scrub.

**Fix.** An enclave that has every range checks its own tags in each period of the scrub. A candidate is not ready until it has repaired what it finds.

**Not covered.** Damage in the last period before the swap moves with the slot, as one fault, like damage just after it.

**Test.** `a_filled_successor_finds_and_repairs_its_corrupt_cell`.
