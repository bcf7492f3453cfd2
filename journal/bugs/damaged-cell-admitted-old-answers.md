# A member with a damaged cell buffered old shards

A documented exception to erasure, which the simulator's oracle excused.

A member erases the shards in a peer's delayed answer if its own table has a newer version. With a bad tag on that cell it could not tell, and kept a deleted value's shard until the request ended.

A gather now notes the member's version of each sector when it starts, from the log if the cell is damaged, and raises it with each write. Catch-up erases an answered write that the member has applied and no longer logs. Neither depends on the cell when the answer arrives.

**Cost.** One tag check per gathered sector, instead of a look at the cell for each answer.

Tests: `a_member_with_a_damaged_cell_buffers_no_old_shard_of_a_delayed_answer`, and the sweep without the excuse.
`an_old_answer_that_arrives_at_a_damaged_cell_lasts_only_as_long_as_its_gather` asserted that the shard was buffered. `an_old_answer_that_arrives_at_a_damaged_cell_is_not_buffered` has the same schedule and asserts the opposite.
