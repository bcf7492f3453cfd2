# One stripe per sector, not shared parity

**Problem.** Ten data and three parity enclaves can hold a 4 KiB sector in two ways. The choice fixes what a write costs and what a crash can tear.

| | shared parity (RAID 6 style) | one stripe per sector |
|---|---|---|
| messages per write | 1 read, then 4 writes of 4 KiB (16 KiB) | 13 writes of 416 B (5.4 KiB), twice that with spares |
| round trips | 2, or 1 with the old value cached | 1 |
| acknowledgments needed to survive 3 losses | all 4, so one slow member stalls the write | any 8 of 13 |
| two writes in one stripe | need a lock, and parity members must agree on their order | cannot occur |
| a crash in mid-write | can damage nine unrelated sectors without an undo log | affects the written sector only |
| a deleted key | lives on in the undo log and in parity deltas | is gone when its 13 cells are overwritten |
| a read | 1 message for the data, but 10 for proof of freshness | 10 messages |
| memory | 1.30 | 1.42 (header, nonce, tags) |

These are counts, not measurements: shared parity was not built. The freshness row decided it. The host can fence a writer behind its back, so a read needs a quorum anyway,
and shared parity's one advantage, the single-message read, disappears.

**Cost accepted.** A write wakes 13 processes instead of 4. The cache array answers that by batching.

**Shard size.** 4,096 + 64 bytes of nonce, header, tag and checksum divide into ten shards of 416 = 13 x 32 bytes. The coding library takes a scalar path for any remainder of 32, so 410-byte shards would cost far more than the 6 bytes save.
