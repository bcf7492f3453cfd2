# The write window throttled healthy arrays

A model tester of the [write window](../overload.md#the-write-window) found three regressions before its release.

| how it showed | cause | fix |
|---|---|---|
| Beside a silent home, with a round trip that had grown to 120 ms, 6,047 successes per 4 s fell to 115 | That home's open writes filled the common window. The round trip was the lowest since the attach, so one of over 250 ms would have closed the window too | An array that commits nothing for four windows does not count. A window that has shrunk to one write per array measures the round trip again |
| A bulk load made `wait_erased` and discards fail as `Overloaded` | The waiters kept a home at `max_open_writes`, which write-backs shared | Write-backs and rewrites have their own count, and the limit follows `max_open_operations` again |
| A `max_open_operations` of 1,100 refused 197 of 1,000 batches of 64 sectors | The weight was rounded up | It is rounded down |

Leaving out every array with an old write failed: in a real slowdown all have one, and 9,039 outcomes became unknown.

## The same mistake in the delay estimate

Its lowest latency was also that since the attach, in release 0.4.0 too. After the round trip had grown to 100 ms, the tester's calls with a deadline of 300 ms were refused at 77%, without any backlog.
Every 500 ms it is now replaced by that period's lowest, if one of those calls began behind at most 64 others. A false queue always shrinks the admitted calls to that number. In the rerun, 675 calls were refused just after the step, and none later.

**Tests.** `a_round_trip_that_has_grown_is_no_backlog`, `a_round_trip_that_has_grown_refuses_no_call_also_beside_a_silent_home`, `callers_at_the_write_limit_of_a_home_refuse_no_discard_or_erasure` and `a_batch_counts_toward_max_open_operations_by_its_sectors`.
