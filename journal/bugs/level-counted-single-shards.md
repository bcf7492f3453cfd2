# A level counted members with one shard of a committed write

Found by the durability oracle in 4 of 300,000 seeds, before any release. The 60,000 seeds that ran with the change had passed.

The change made `protected` ignore a committed entry that lacks its spares, because the commit had already shown it durable.

1. A write commits with one shard on each of 13 members.
2. Member A is cut off before it learns of the commit, so its shard stays provisional.
3. Two seals finish without A. Each level finds 8 members with `protected` at `start`, although none has a spare.
4. A installs the second record. It cannot tell whether the first rolled its entry back, so it erases it.
5. No slot is down, and 12 shards remain. Three losses leave 9.

The wrong assumption was that a counted shard is lost only with its member. A level must make the write durable among the members that take part, whatever the commit counted.
`protected` is again measured from `stable`. `a_write_survives_a_holder_that_misses_its_commit_and_two_records` is the schedule, and it fails with the old rule.
