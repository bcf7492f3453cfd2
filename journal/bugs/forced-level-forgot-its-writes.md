# A forced level's writes counted in the next segment

Suspected in [an earlier entry](level-counted-an-undecoded-write.md), and shown on real processes by a model tester of freshness: with no restart, every attach ended as `Corrupt`.

1. The signer crashes with a write on a write quorum. Three holders get a flipped bit.
2. A fourth holder's promises arrive, and its shards do not. After three ballots the level is forced, and the others store the write without shards.
3. That holder misses the record. The next seal's unforced level counts the others, and finishes too.
4. The holder has missed two records, and erases the last needed shard.

Only `position_before_force` remembered a forced write, and it ended with the segment.

Forced writes now enter [`undecoded_writes`](open-durability-seeds.md) like any other. The second seal therefore needs intact shards on a write quorum, or the holder's promise, which shows that it has applied the first record.
A member that lacks only the spare of such a write was also reported as undamaged, and never repaired it. It now stays damaged until it has.

The earlier proposal, a `Prepare` that carries `commit`, would not have helped: the write had not committed when the holder promised.

Tests: `no_level_counts_a_spare_that_a_forced_level_skipped` and `a_member_is_damaged_until_it_has_the_spare_that_a_forced_level_skipped`. The cost is that of the other entry.
