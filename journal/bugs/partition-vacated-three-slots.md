# A partition and one crash lost unchanged sectors

Found by a reading of the code. The oracle counts a vacant slot as down, so it took these runs for runs beyond the limit.

## Schedule

1. Cut 3 members off, and write until spares pass three quarters of their limit. The 3 slots become vacant.
2. Crash one other member. Heal the partition.

Expected: every sector is readable, because only one member lost its memory. Observed: the 3 members wiped themselves on learning the record, and 9 shards remained.

## Cause

The default spare limit was far below one spare per sector in a large array, so the array gave up slots while memory was free.

## Fix

The default covers a spare per sector, and placement reserves that memory (`../spare-memory.md`). With an explicit `--spare-limit`, or hosts that are too small, the schedule
still loses the array. The schedules are in `schedules/vacancy.rs`, and the sweep fails on any vacancy under the default limit without damage. The mutation is `small-default-spare-limit`.
