# The scrub missed an old shard with its old tag

Found by `hostile_host::integrity::scrub_repairs_changed_shards_without_a_signer`, on real processes, and independently
by the simulator's progress check in its first 1,000 seeds.

## Schedule

1. Write 64 sectors, copy slot 0's cells, and write them again. Wait until `stable` has passed the second write.
2. Put the old cells back into slot 0's memory. Their tags are valid. No signer reads.
3. Another member scrubs the range and fetches slot 0's cells.

Expected: slot 0 gets a `RepairHint`. Observed: 11 of 16 stale cells were still there after many passes, with
`damaged_count` at 0. The other 5 were in ranges whose scrubber was itself damaged.

No wrong answer followed, because a read takes the highest version. But the sector had one shard less than its status
showed, until a signer read it.

## Cause

A fetch reply may be delayed past a write, so the receiver erases any shard in it that is older than its own table's
version, and relabels the item with that version. This ran before the scrub compared versions, so a stale answer looked
like a current one without a shard.

## Fix

An answer keeps its version when the newer one is at or below the request's `position`. The sender had applied `position`,
so delay cannot explain its answer. Its shards are still erased.
`the_scrub_alone_finds_an_old_cell_on_another_member` is the simulator's schedule.
