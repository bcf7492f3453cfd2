# A discard with corrupt cells blocked a majority seal

Found by the simulator, with seed 9290590 on d48b7708. Fixed.

Six of seven survivors held an uncommitted discard, and the host had corrupted all their cells of it. They listed it as a write without shards. A discard has no header, and a seal gives up no line without one, so the seventh never leveled.

The counter outside a cell has its kind, so the log now lists a discard whatever its cell contains.

Test: `a_discard_whose_provisional_cells_are_all_corrupt_is_leveled`.
