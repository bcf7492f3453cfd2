# A full repair queue lost acknowledged writes

Found by a reading of the code. One corrupt member lost 1,904 of 6,000 acknowledged writes, with no member stopped.

1. 6,000 writes commit on 8 members. Five laggards miss them.
2. One holder's table is corrupted, and three holders are slow to answer their peers.
3. The laggards cannot decode, and store each version without shards. Each needs a hold, so that peers keep their spares.
4. A hold was recorded only for a sector in the repair queue, and the queue took 4,096. The comment said that the scrub finds the others, but a cell without shards has a valid tag.
5. The slow holders answer, and the queued sectors are repaired. `stable` passes the rest, and the spares are erased. Seven shards remain.

A joiner forgot its undecodable sectors in the same way, and then reported `damaged_count` 0 for good.
A million seeds missed both, because simulated arrays have at most 33 sectors.

The queue is now a sparse bitmap with no cap, and every hold is recorded. The oracle checks that `damaged_count` covers every cell without shards.
`one_corrupt_member_loses_none_of_6000_acknowledged_writes` and `a_healthy_array_of_6000_sectors_survives_three_restarts_after_an_earlier_repair` are the schedules.

## The other caps

| cap | on overflow | obligation |
|---|---|---|
| sectors of a repair hint | were dropped | The cap is gone. |
| attempts of a scrub's gather, or a new record | the range was skipped for a whole pass | The range is now repeated. |
| attempts of any other gather, a decoder's open gathers | dropped | The joiner's open range or the bitmap keeps it, and asks again. |
| provisional writes, runs beyond a gap | the entry is refused | It is not acknowledged, so it shows as a gap. |
| bytes of a catch-up reply | `through` is lowered to a whole entry | The requester asks for the rest. |
| spares removed in one step | left | The next timeout is due at once. |
| the writer's tail | only committed entries are dropped | Peers supply them, and members decode their own spares. |
| the writer's window and read batches | queued | A queued read has a deadline and gets an error. |
