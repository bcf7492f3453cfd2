# A request for spares kept overwritten shards

Found by the simulator's erasure check, in 132 of the first 20,000 seeds that could draw `omit_spares`.

1. With `omit_spares`, v1 and v2 of one sector reach all members but one.
2. Member A asks its peers for both entries, to decode its spares. Some replies arrive and are buffered.
3. The last member gets the entries. They commit, every member applies them, and `stable` passes v2.
4. `wait_erased` returns while A's buffer holds several peers' shards of v1.

A catch-up for a gap cannot do this, because the gap holds `applied` back. A request for spares does not. Each write now erases the older
shards in the buffered replies, a late reply is erased on arrival, and catch-up skips a write that the member's own table supersedes.
`a_request_for_spares_keeps_no_overwritten_shard` is the schedule.
