# A forced level destroyed a good value within the fault limit

Found by the simulator's durability check, in one seed of an unrelated mutant.

1. A sector holds the acknowledged v1. An uncommitted v2 is on five members, and one of their cells is corrupt.
2. Two other members are restarted, so three slots are down. One more member is slow.
3. Ten promises include the five holders, so v2 may have committed and the seal keeps it. It cannot be decoded.
4. After three stalled attempts the level is forced. v2 commits without shards and erases v1. The sector reads as corrupt.
5. The slow member's promise would have shown that v2 never committed.

A level is now forced only when every member has promised that is neither refilling nor named by a `Join`. The holders then number at least
a write quorum less the slots that are down, so the write is undecodable only beyond the fault limit.
`a_seal_waits_for_a_slow_member_before_it_commits_an_undecodable_orphan` is the schedule.

The cost: an undecodable uncommitted write blocks a seal until each silent member answers or is restarted.

## Tried and reverted

With `omit_spares`, an uncommitted entry whose primaries are corrupted blocks later commits while a slot is dead (1 of 100,000 seeds). Making that a
reason to seal cured it, but only through a level forced past the silent slot, which is this bug. Such an entry now waits until the slot is restarted.
