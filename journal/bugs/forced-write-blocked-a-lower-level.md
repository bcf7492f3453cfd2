# A forced write blocked every level with a lower start

Found by the simulator (seed 4102707472). With 10 voters alive, a home stayed sealed for good. No data was lost.

1. Two writes are open. Ten members have the first, and nine have the second. Three members die, and one is hidden.
2. An operator orders a recovery. The nine level the majority seal, which forces both writes, and each sets `position_before_force`.
3. The hidden member returns before the record is accepted. The next ballot has a read quorum, and its `start` keeps only the first write.
4. The nine decode the first write. The second is above `start`, so no level replaces it, and `position_before_force` was cleared only with the last forced write.
5. So the nine never counted the first write as leveled. A forced level was not permitted either, because the record kept a dead member, which cannot promise.

A member now counts every entry before its oldest uncommitted forced write. It has the shards of those entries, and its real position still limits the result.

Seed 4106318303 showed the same stall on a 3+4 array after the forced writes had committed. No level replaces a committed write either, so the members reported version 4 although they held version 8. Without an uncommitted forced write, a member now reports its real position. Its schedule is `a_forced_write_that_has_committed_hides_no_later_entry`.

Test: `a_forced_write_above_the_next_start_does_not_block_the_level`. Mutations: `forced-write-hides-earlier-entries` and `oldest-forced-write-counts`.
