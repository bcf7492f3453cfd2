# Frequent seals kept a laggard behind an undecodable write

Found by the simulator's progress check, in 1 of 100,000 seeds.

1. A laggard needs a committed write that corruption has made undecodable. It stores such a write without shards at its third attempt.
2. A later entry has no spares, so it cannot commit without the laggard. With an `orphan_timeout` of 20 ms, a seal rolls it back every 50 ms, and the writer resends it.
3. Each new record restarted catch-up, and with it the count. The third attempt never came, in 599 segments.

The count now survives a record while the range is the same. It only decides when: the answers must still be from the current segment.
`frequent_seals_do_not_keep_a_laggard_behind_an_undecodable_write` is the schedule.
