# Spare shards

**Problem.** The host delays 3 members, lets the other 10 acknowledge, then kills 3 of those. With one shard each, 7 remain and an acknowledged write is lost, although only 3 enclaves failed.

| option | survives that schedule | cost |
|---|---|---|
| Wait for all 13 | yes | One paused enclave stops all writes until it is voted out, and the tail latency is that of the slowest of 13. |
| Vote out laggards first, then commit on the rest | yes | A delay becomes a loss: three slow members use up the whole fault budget. |
| Fall back to full copies when members are slow | yes | 10 times the bytes, exactly when the array is degraded, and a second write path. |
| Two shards per member until all 13 have the write | yes | Twice the bytes on the wire, and one spare per recently written sector. |

The last was chosen; the others were reasoned about and not built. Any 5 holders decode, so a commit needs only 8 acknowledgments and ignores the 5 slowest members.

**The log is the set of spares.** The first sketch kept entries by sequence number, with markers for superseded writes. With one member down and one hot sector that grows by an entry per write.
Keeping only (version, sector) -> spare, and removing the key when the sector is overwritten, bounds the log by the sector count. Catch-up then reads absence as "superseded".

That made omission dangerous, and it bit at once: a write that could not replace a cell with a bad tag was dropped with its spare, so a peer's catch-up would have skipped a live write.
Now every write that is not superseded is logged, whatever happens to its primary.

**When to give up on a slot.** A vacant slot is down, so vacating turns a delay into a loss. It therefore happens only when spare memory is three quarters full. The default limit is 262,144 spares (117 MB of cells) or
1/32 of the table. An array of up to 196,608 sectors never reaches it, so its paused members are simply waited for.

**Entries without spares on a slow network.** An isolated entry becomes stable after about two round trips. Beyond `spare_timeout` (50 ms), every member of a healthy array decodes its spares from all 13 logs, which costs
more bytes than the spares would have. In the simulator, with one write per 500 ms, that happened to no entry at round trips up to 25 ms, and to every entry at 50 and 200 ms. With one write per 5 ms it never happened.
