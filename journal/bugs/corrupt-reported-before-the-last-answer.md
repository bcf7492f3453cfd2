# A read reported corruption while the answer was in flight

Found by the simulator's final reads, in 1 of 200,000 seeds.

1. A joiner becomes a voter. The writer has not heard so yet.
2. Another member's cell is corrupt, and the remaining voters are one shard short.
3. The writer reads. Every member that it knows as a voter answers, so it returns `Corrupt` at once.
4. The new voter's answer, which would have decoded the sector, arrives next.

A read now fails before its timeout only when every member of the record has answered.
`a_read_waits_for_a_member_that_has_just_become_a_voter` is the schedule.
