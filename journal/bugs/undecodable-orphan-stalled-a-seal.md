# One undecodable orphan stalled a seal for 45 s

Found by the simulator's progress check, in 1 of 450,000 seeds.

1. An uncommitted write is on so many members that a seal must keep it, and is corrupted so that it cannot be decoded.
2. A proposer levels, stalls and gives up. Only its third failure would force the level.
3. A proposer that has failed backs off longer than the others, so the ten voters take turns. The first to reach three failures came after 26 rounds and 45 s.

Each voter now counts the stalled ballots of every proposer. A ballot counts only if it leveled for four retry timeouts, so
competing proposers do not force a level.
`an_undecodable_orphan_delays_a_seal_by_seconds_at_most` is the schedule, and requires the attach within 5 s.
