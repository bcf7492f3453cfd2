# Snapshots

## Problem

All 10 reconciliations that a model tester ran during payments gave wrong totals, because each read sees another instant. A backup needs one instant too.
The targets, at 20,000 updates/s on 3 million sectors: a full scan in 15 s with the update p99 within twice the steady one, increments every 5 s within 1.2 times, and no cost without a snapshot.

Members keep only a sector's newest version, so the signer must keep the old values. Its bodies are reference-counted, so keeping one copies nothing.

## Options

None of the rejected ones was built. Their figures are calculated.

| question | options | choice |
|---|---|---|
| Order of a scan | Ascending, with a cursor instead of a bitmap; or any order | Any order, kept values first. An ascending scan must hold each overwritten sector until the cursor reaches it: 60,000 in 15 s of the main job, which is the whole default limit. Now a snapshot holds only what is written between two calls |
| Index of the bitmaps | By sector, as the online migration's sparse set; or by home and index | By location, dense. A write has its location already and allocates nothing, and a scan gets full bulk reads per home. 375 KB for 3 million sectors |
| A blind write of a sector that is not in memory | Send the read and the write together, and check the version; or wait for the read | Wait, for at most a quarter of the write's time. The writer can batch the write ahead of the read, which would make sectors missing without any fault |
| Changes since `X` | A counter per sector; one bitmap; or one per interval between snapshots | Per interval, from the first snapshot on. A counter is a cache miss per write and 24 MB per increment. One bitmap breaks when an audit runs between two backups, or an increment fails. Merging old intervals only adds candidates, whose versions are checked anyway |
| A scan's call | An operation of the scheduler; or a caller in the snapshot | In the snapshot. An open operation would count in the admission's delay estimate and hold back a cutover, and overload could refuse the release |
| An open direct write to an unavailable home | Wait for it, as for all others; or report its sector as missing | Missing. It stays open until `recover`, so no backup of the other homes could start, just when one is needed |

The last choice breaks the design's claim that the next increment has every missing sector: that write's version is below `S`. The same holds for a write that never commits, and for a lost sector that is restored under its old version.
So `scan_changes` takes the earlier scan's unknown sectors as `extra_sectors`.

The design listed the lines before the homes, so that no eviction hides a change. That order is not needed: a pending sector has had no write, and an evicted line's value stays in memory until its home has it.

Releasing a full snapshot would wipe 256 MB on the volume's thread. It drops 256 values per step instead, and `wait_erased` also searches the snapshots that have ended.

## Measured

Without a snapshot, a write pays three predictable branches. `volume_cost` took 32.28 s of CPU before the change and 32.26 s after it, in one run of each, side by side on a busy machine.

`time_snapshots`, 3 million sectors on 64 arrays, 20,000 updates/s, on an idle VM with 32 AMD EPYC vCPUs. Each cell has three runs. The first uncached one waited 12.5 s for the host's CPUs, and the others under 0.8 s.

| | resident | uncached |
|---|---|---|
| Steady p99, ms | 1.41, 1.49, 1.20 | 2.16, 1.96, 1.79 |
| Full scan, s | 2.6, 2.5, 2.3 | 15.5, 15.2, 10.6 |
| p99 during it, ms | 1.66, 1.66, 1.90 | 5.76, 4.78, 5.49 |
| p99 with increments every 5 s, ms | 1.60, 1.35, 1.40 | 2.21, 2.07, 1.83 |
| An increment without a bitmap, s | 0.4, 0.4, 0.4 | 2.3, 2.0, 2.1 |

The resident scan and all increments meet their targets. **The uncached scan misses both**: two runs took just over 15 s, and the p99 was 2.4 to 3.1 times the steady one.
It was not profiled. The members share the signer's CPUs here, and an uncached update reads from the homes that the scan reads. The bulk reads' window trades one target against the other.

## Wrong guesses

- That every acknowledged write is in its array's log. The simulator's first oracle failed 10 of 929 seeds: a writer omits a write that a later one of the same entry replaces, and a snapshot can fall between the two. The snapshot was right.
  The oracle now counts a write as committed if a later one of its signer is in that array's log.
- That a fenced signer's test showed the confirmation. Its mutation survived, because the snapshot's next turn was the `Fenced` event itself.
