# A gather buffered a stale shard of a retained table

Found by the simulator: seeds 70072630 and 70113841 on 78f17b12, 2 of 150,000. It broke erasure, and no read returned the shard.

1. A majority seal lists a lagging candidate, which keeps its table, and a blank joiner.
2. The joiner decodes a range. The candidate's `FetchDeclined` has the shard of an overwritten version.
3. A gather erased only shards below the member's own version, and the joiner has none yet.
4. The candidate finishes its refill, and `stable` passes the overwrite while the gather is still open.

A gather now takes retained shards only after a majority of answers, and erases those that are older than an answer. A slot that declined earlier is asked again, which costs one round trip.
If every one of those answers had a damaged cell, the retained shard at first stayed until the gather ended. It is now erased too, and its slot is asked again after the next answer (`a_gather_buffers_no_retained_shard_beside_only_damaged_cells`).

Holding the joiner's `applied` back would not work: it has reported the higher value before the shard arrives.

`a_gather_buffers_no_stale_retained_shard` is the schedule.
