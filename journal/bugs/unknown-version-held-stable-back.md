# One lost sector stopped erasure, and then all writes

Found by the simulator's progress check, "every spare is removed", in 3 of 30,000 seeds.

1. Member A misses v1 of a sector. The host corrupts that sector on so many other members that fewer than `slot_count - write_quorum + 1` cells are intact.
2. A catches up and stores v1 without shards. It reports `applied` below v1, so that its peers keep their spares for the repair.
3. Every voter answers the repair, but too few intact answers remain to name the newest version.
4. A released its hold only after a repair that named a version, so it never did.
5. `stable` stays below v1 for good. `wait_erased` never returns. Spares grow to their limit, and the writer then refuses every write, including the overwrite that would heal the sector.

A now releases the hold once every voter has answered, also when the version is unknown.
`a_sector_of_unknown_version_does_not_hold_stable_back` is the schedule.
