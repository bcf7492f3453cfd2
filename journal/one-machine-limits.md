# What limits one machine

**Problem.** With one owner and unpinned members, a cold start had a p99 of 15 to 19 ms, bursts 200 ms, and the peak was 165,000 writes/s. None of them had been profiled.

Figures are single runs of 2 to 6 s on 32-vCPU AMD EPYC VMs that ran nothing else, with 3 million sectors on 64 homes, unless stated. Compare only within a table: each used another VM.
Repeats differ by about 10%. **Cold** is 20,000 uniform updates/s, which is what the first second after an attach and a moving hot set look like. **Bursts** is the trace `cold-bursts`.

## Where an update's time goes

Throwaway timers, in us. The steady run is 20,000 updates/s with a p50 of 1.4 ms and a p99 of 3.4 ms.

| stage | steady: p50 | p99 | cold: p50 | p99 |
|---|--:|--:|--:|--:|
| A call reaches the volume thread | 33 | 243 | 70 | 3,306 |
| A read from a home, as the volume thread sees it | 698 | 1,750 | 5,371 | 12,580 |
| An entry of the cache array, from its creation to its commit | 611 | 1,121 | 1,081 | 6,038 |
| From the function's result to the commit | 754 | 1,477 | 1,846 | 8,150 |

Waking the caller's task adds about 100 us, twice. The bare messages of one round take 460 us at the median and 800 at the p99, and a cold update needs two rounds in turn.
So the steady p99 cannot be 1 ms with sleeping members. No stage stands out.

**A cold read costs 1.5 ms of CPU**: 13 members at about 85 us each, and 13 sends at about 25 us. A member's profile is flat, and half of it is the kernel: it has slept for 30 ms, and misses every cache.
The machine sustains about 10,000 such rounds a second, on 19 cores. At 20,000 cold reads a second each of 64 homes so gets a turn every 6 ms, and the rest is queueing for a CPU.

**The scheduler matters as much as the work.** At the peak the volume thread ran for 48% of the time and waited for a CPU for 49%, while a quarter of the machine was idle. Mostly a member had preempted it.
This kernel packs woken threads onto busy vCPUs. With autogroups, each enclave's session also has the weight of the whole signer.

## Kept

| change | load | without | with |
|---|---|---|---|
| Sender threads deliver large batches of answers, and wipe the released bodies | peak writes/s, on a loaded machine, two pairs | 134,000; 106,000 | 168,000; 165,000 |
| The same | peak writes/s, against the published run on another VM | 165,000 | 239,000 |
| Fewer home threads: 7 instead of 10 | peak writes/s | 239,000 | 307,000 |
| The routing rule counts a write from its admission, not from its send | bursts, p99 in ms | 180, 175 | 49 |
| Home threads do not poll | steady p99 in ms | 3.2 | 3.3, within the noise, so the polling is deleted; df2d798 has it |

The default is now one home thread per 4 cores. 14 threads gave 216,000 writes/s, and 6 gave 331,000 where 8 gave 310,000. A busy home thread sends larger requests, which wake fewer members.

**Delivery.** Storing an answer, wiping a body and freeing it were about 40% of the volume thread's samples. An earlier design kept them there so that `wait_erased` needed no barrier.
The barrier turned out to be a counter: its answer waits until no delivery is open. The custom reply channel, which existed to separate the wakeup from the value, is gone.

**Bursts.** The backlog of a burst of cold updates is in front of the write: they wait for their reads. The rule saw few sent writes, and kept sending every sector to the cache array, from which it was evicted at once.
A limit of 512 sent writes gave the same gain (45 ms), as did a limit of 128 open write-backs (46 ms). Both would also trigger in a short stall across machines, where a direct write is slower.

**Evicted lines are discarded at once.** A clean line used to wait for its reuse, which saved a discard. But a successor cannot tell it from a dirty one, so it began without a free line, and its cold writes went to their homes.
This removed a set and a state from each sector. It was not timed by itself.

Prefetching for the two calls of an `update` was added with the rest, and was not timed by itself either.

## Tried and dropped

| attempt | steady p99, ms (3.1 to 3.3 without) | cold p99, ms (21 to 23 without) | other |
|---|---|---|---|
| A read asks 11 members; 10 | 3.0; 3.0 | 19; 22 | 0.3 and 0.6 cores less. Across machines it would wait for slow members |
| 1 or 2 open entries instead of 4 | 3.4, 3.2 | | |
| Every socket write on a sender thread | 3.0 | 22 | 1.7 cores more |
| None on a sender thread | | 28 | |
| 4 or 16 home threads | 3.2 with 3 | 21; 29 | |
| Holding a home's reads from 32 or 64 open operations, for longer | | 19; 22 | |
| No holding at all | | | 252,000 writes/s instead of 306,000 |
| Eviction in batches of 64 | | 24 | |
| 4 Tokio workers instead of 32 | 3.9 | 23 | |
| The volume thread sleeps | 4.0 | | the same cores |
| Members under `SCHED_BATCH` | 2.8 | 30 | 264,000 writes/s |
| The enclave with fat LTO, one codegen unit and static linking | 3.1 to 3.3 | | at most 3% less CPU in the members |
| Each enclave's autogroup at nice 10, on a VM with stolen time | 3.5 against 3.8 | 19 against 27 | 318,000 writes/s against 267,000 |

The last row is a real gain, but the kernel lets an unprivileged process make only ten such changes a second, and it helps only where the signer shares a machine with its members.

**Wrong guesses.**

- That the hold for a home's batch set the cold p99, because it begins at 256 open operations, which is 13 ms at this rate. Removing it, or starting it earlier, changed nothing.
- A first table showed that almost every change cut the moving hot set's p99 from 17 to 11 ms. The trace's hot sets do not depend on its seed, so every run but the first had found them in the cache array.
- That a smaller and statically linked enclave would miss the TLB much less.
