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

## With headers

A 32-byte header per sector raised a home to 488 bytes, or 1.549 times the data, and the main job's volume to 1.60 times with its cache array. The target for the whole is 1.55, which leaves 472 bytes.

| option | bytes | verdict |
|---|---|---|
| Drop the cell's copy of the counter. The nonce takes the one outside, so an old cell fails its tag | 480 | chosen, and not enough alone |
| Also keep 64 bits of the tag | 472 | chosen |
| Keep the 128-bit tag outside in place of the counter | 472 | Not built. Without a counter, nonces repeat, which needs AEGIS's MAC mode, and that copies its state several times per tag |

Nobody but the member can test a guess of a tag, and each wrong one is counted and repaired. At a million guesses per second, one succeeds in about 600,000 years, and it forges one cell of one member. The signer still authenticates every sector with its own full tag.

The computed sizes are 1.498 times for the homes and 1.546 with the default cache array, without each enclave's own 4 MiB.
`examples/member_cost.rs`, three alternating runs on a busy VM, shows no cost although cells no longer start on a cache line: a read of 16 sectors took 3.4 to 3.8 us against 4.0 to 4.2, and a cache entry of 4 took 2.3 to 3.3 us against 2.7 to 3.2.
