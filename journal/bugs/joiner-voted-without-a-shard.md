# A joiner voted without a shard, and a rolling restart lost the sector

Found by a reading of the code.

1. One member has a flipped bit in a sector. Two others are slow to answer fetches.
2. A slot is restarted. Its decoder has 9 intact shards, stops waiting after three timeouts, and sends the version without shards.
3. The joiner votes. All 13 members are voters, so the operator restarts the next slot.
4. After three restarts, 9 shards remain.

The simulator missed it because its oracle counted such a voter as down, and so restarted nothing more. No tool did.

A joiner now votes only when each damaged sector is repaired or proven lost, and the oracle checks that at every promotion.
`one_flipped_bit_survives_a_rolling_restart_with_two_slow_sources` is the schedule.
