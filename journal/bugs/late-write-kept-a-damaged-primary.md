# A late write left the old shard in a damaged cell

Found by a model tester of freshness. A member missed a discard, and one bit of that cell's tag was flipped. It then reached enough peers for catch-up, and too few for repair. `wait_erased` succeeded, and all 416 bytes were still in its table.

A write that arrives out of order cannot replace a cell with a bad tag, which may be newer. It only invalidated the cell's counter, and `applied` passed it.

The cell can never be valid again, so it is now wiped too. That has no cost.

Test: `a_late_write_erases_a_damaged_cell_that_it_cannot_replace`.
