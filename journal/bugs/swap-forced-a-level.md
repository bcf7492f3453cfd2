# A swap could force a level past a write that the incumbent held

One seed in about 100,000 failed with "version 60 of sector 0 has 2 holders of two shards, so 1 more losses can leave 2 shards", in a 4 + 2 array. The code had not been released.

## Schedule

1. An uncommitted write is on a few members, one of which has a corrupt log. Another member is silent, and has a standby.
2. Three attempts to level stall.
3. The next record swaps the standby in. Every member that it keeps has promised, so its level is forced, and a member stores the write without shards.

## Cause

A forced level ignores the members that the record removes, because their slots count as down. A swapped slot does not.

## Fix

A record whose level could be forced swaps no slot. The seal then waits for the silent member, or for a `Join`, as it did before there were candidates.
`no_swap_forces_a_level_past_a_write_that_the_silent_incumbent_can_complete` keeps the schedule.
