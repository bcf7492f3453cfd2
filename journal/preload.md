# The whole volume in the signer, by default

## Problem

An update of a cold sector takes two round trips, and those updates were the slowest percent. `keep_volume_in_memory` removed one, but loaded about 40,000 sectors/s: one batch at a time, with a hashed entry of some 200 bytes for every sector.

## Decisions

| question | choice |
|---|---|
| Where does a loaded value stay? | In a table indexed by home and row, allocated by the page. Only sectors in use have an entry, so nothing is rehashed or moved. A fenced signer wipes 1,024 values per step |
| What keeps a late read from replacing a newer write? | No pin. The sector had no line when the read was sent, and every later write has left a value in memory |
| How many batches? | One to 8, by the rule of TCP Vegas: the window shrinks when the latency above its minimum amounts to more than one batch. A minimum over a sliding window was rejected on paper, because it drifts up under the load's own queue |
| When does a volume fit? | At half of the memory that the machine, the cgroups and the resource limits leave. Several signers can each conclude that, so a thread watches the available memory, and the signer falls back to its read cache |

## Measurements

32 vCPUs of AMD EPYC, 3 million sectors, 64 homes, 20,000 updates/s from the attach on. Three alternating runs, with 37, 12 and 20 s of stolen CPU time in 2 minutes. The commit is `5dedc02c`.

| ms | read cache, 12 s | whole volume, 24 s, all during the load |
|---|---|---|
| p99 | 16.3, 16.0, 17.9 | 4.7, 4.8, 4.7 |
| p99 of the first second | 22.6, 23.6, 28.9 | 6.7, 7.9, 7.3 |
| p99 of a later second | 2.4 to 3.4 | 3.7 to 5.7 |
| cores | 12.4, 12.3, 12.4 | 10.2, 10.0, 10.2 |

The first seconds gain most, probably because the lines now load under traffic. The runs differ in length, and none reached the state after the load.

## Misses and costs

- The load took 28.6 and 27.0 s on an idle volume, against a goal of 15 s. The window probably stays near two batches, because a batch's own jitter counts as a queue. Ignoring 1 ms of delay was written and not measured, so it was left out: it would trade the callers' p99 for speed.
- Each body is its own allocation, so glibc grows its arenas with one `mprotect` and one page fault per sector.
- A killed signer's sockets close [1.5 s late](takeover.md).
- With 3 members of every array killed during the load, one run had no error, and a p99 of 25 ms.
