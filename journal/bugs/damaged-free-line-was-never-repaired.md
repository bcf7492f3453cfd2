# A damaged free cache line was never repaired

**Found by** a model tester of the core, on real processes.

**How it showed.** One bit of a free line was flipped on 10 members. Every sector was readable, but the cache array stayed `degraded`, also after every sector had been written again.

**Cause.** Too few cells were intact to name the line's version. The repair learned from the copies of the label that it was a discard, but stored only the label, and gave the cell up.

**Fix.** A discard has no body, so the repair stores it in the cell too. It has no cost.

**Test.** `a_free_line_is_repaired_from_its_labels_although_every_cell_is_corrupt`. The tester's script passes.
