# Where freshness of a cell is anchored

## Problem

A tag proves that the member wrote a cell, not that it wrote it last. Old cells on 10 of 13 members rolled a sector back, and zeroed ones made it
"never written" (`bugs/old-cells-rolled-a-sector-back.md`). The fix has to fit in 1.5 times the data: 472 bytes per sector and member, of which the cell takes 448.

## Options

The sizes are computed, for 13 members and 4,096-byte sectors.

| kept outside the table | bytes | times the data | verdict |
|---|---|---|---|
| nothing | 0 | 1.422 | the bug |
| the cell's counter and kind | 8 | 1.447 | chosen: the counter is already in the nonce, so one comparison binds the whole cell |
| the version | 8 | 1.447 | one version can have two cells, without and with its shard, and the first could be put back |
| the tag, or the counter and the version | 16 | 1.473 | with 4 MiB per enclave, 845 enclaves and 3 million sectors, no margin is left |
| a Merkle root | about 0 | 1.45 or more with the inner nodes | a path of hashes on every write |

Only the first two were built. The counters are a zeroed vector, so an empty member touches none of it, and each is prefetched with its cell.
Their cost in throughput has not been measured.

## Wrong guesses

- The first sketch read the counter back from the table after each store. A provisional cell is copied there unchecked, so a host that replaced it with an old
  cell chose the counter, and could then put the old cell back. The counter now travels with the tag in the log's bookkeeping.
- "A matching counter means current" is false after a skipped write. A member does not store a late write over a damaged cell, and a host that then undid the
  damage had a valid old cell. The old adversary avoided this on purpose: it never flipped a bit twice. A skip now invalidates the counter.
- With old cells detected by their owner, no sweep reached `repair_hints` any more. The adversary now also gives a wrong shard a valid tag, which it had never drawn.
