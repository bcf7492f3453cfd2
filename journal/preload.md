# The whole volume in the signer, by default

The window described here has been replaced by the [common flow control](flow-control.md).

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
- Each body was its own allocation, so glibc grew its arenas with one `mprotect` and one page fault per sector, and a killed signer's sockets closed [1.5 s late](takeover.md). The next section fixes that.
- With 3 members of every array killed during the load, one run had no error, and a p99 of 25 ms.

## Bodies in huge pages

All figures are from the same 32 vCPUs at a load average of 47 to 89, with the development profile (`opt-level = 2`). First, a C program touched 12 GiB and was killed, one run each:

| pages | kill to its socket's close | the same with `mlockall(ONFAULT)` | time to touch |
|---|---|---|---|
| small | 2.5 s | 3.2 s | 16 s |
| `MADV_HUGEPAGE` | 75 ms | 76 ms | 25 s |

| question | options | choice |
|---|---|---|
| Which memory? | A global allocator is the application's choice. `Bytes::from_owner` is immutable, so it cannot wipe or reuse one body. Leaked `&'static mut` slices are safe, but never unmap | Slots of 32 MiB mappings, in `body_pool.rs`, with three `unsafe` expressions. `SecretBytes`, and so the enclave, is unchanged |
| Which bodies? | Only the loaded ones would leave the blocks half empty beside a growing heap | Every body that a home thread reads or a caller writes. Those that the volume thread reads from the cache array stay on the heap |
| How does memory return? | By whole blocks: the lines that outlive a fall back would pin nearly all | Beyond 64 MiB of free slots, a thread discards their pages. The kernel may split a partly discarded huge page only under pressure |
| Who takes the first fault? | The thread that copies the body. Other threads, up to four blocks ahead | The latter. A huge fault took about 4 ms above, probably because this virtual machine reports free huge pages to its host |

`time_takeover`, 1 million sectors, 16 homes, alternating runs. CPU time covers both signers.

| bodies | kill to exit, ms | kill to first commit, ms | load, s | CPU, s | p99 at 5,000 updates/s from the attach on, ms |
|---|---|---|---|---|---|
| heap, five runs | 1,200 to 1,400 | 1,300 to 1,600 | 6.2, 14.9, 7.2, 8.5, 13.9 | 13.3 to 14.8 | 19, 28 |
| pool without prefault | 154, 227, 147 | 316, 419, 307 | 12.5, 16.5, 12.8 | 14.3, 12.7, 13.7 | 51 |
| pool | 145, 158, 195 | 277, 352, 415 | 5.6, 12.4, 13.3 | 19.2, 14.2, 15.7 | 38, 22 |

The guess that the pool would make the load faster or cheaper was not confirmed. The machine's noise hides any effect on the load time and the p99, so both need a quiet machine. While 60,000 sectors (234 MiB) took 359,000 updates, the signer's huge pages stayed at 352 MiB.

## Bulk reads

The load took 27 s idle and 52 s under traffic, and so set the p99 of the first minute.

### Roofline

| per sector, estimated | us |
|---|--:|
| 10 members: tag, copy, session encryption, socket | 2.5 |
| signer: receive, decrypt, gather, open, copy, wipe | 2 |
| a huge page's fault, measured: 58 to 325 us if the hypervisor has backed it, and 2 to 4.7 ms if not | 0.1 to 9 |

That is 14 CPU seconds for 3 million sectors, or under 2 s on 8 home threads. So the window was the limit, and not the work.
A profile of the new path on a shared machine had about 3.7 us in the home threads without the faults, and 4.5 us in the enclaves with all their other work.

The minute has 1.2 million calls, so its p99 is the 12,000th slowest. A load of T seconds adds 1,000 T cold updates, and disturbs a share of 20,000 T others. **A faster load helps only while that share stays small.**

### Design

| question | choice | rejected |
|---|---|---|
| A new message? | No. `ReadBulk` is a command of the writer, and uses `Fetch` and the code of a single read. So no freshness rule changes, and members of release 0.3.0 serve it | A range message saves only the 4 bytes of each index |
| When does the volume get results? | At once, one event for adjacent results | One event when all are known: one undecodable sector would keep 127 plaintexts in the writer, past `wait_erased` |
| Where is a body decoded? | In one reused buffer, from which it is copied to the pool | 128 heap buffers per batch |
| A bulk connection for the signer? | Not built. It would share the link and the threads, and the window bounds both queues | |

### Measurements

Single runs on 32 vCPUs of AMD EPYC without AVX-512, 3 million sectors, 20,000 updates/s from the attach on, with the hot sectors in lines. The window is fixed. The times count from the start of the attach.
A call is slow above 1.5 ms, as 0.5 to 2% were after the load. These runs precede the two changes of the next section.

| window in batches of 128 | lines loaded, s | all loaded, s | slow calls between those times |
|---|--:|--:|---|
| 8 | 2.6 | 5.4 | 23 to 28% |
| 16 | 2.9 | 4.3 | 36 to 54% |
| 16; home threads yield after 8 sectors | 2.6 | 4.2 | 37 to 42% |
| 16; home and prefault threads under `SCHED_IDLE` | 2.7 | | 24 to 28% |
| 32, from a filled volume | 2.1 | 3.7 | 62 to 69% |
| 32, at 10 updates/s | 1.6 | 3.3 | |
| 32; 8 prefault threads; 16 home threads | 2.8; 3.2 | 3.4; 3.3 | |

**Wrong guess:** that a load of a few seconds would leave the minute alone. It meets its goal of 15 s, but at 32 batches it makes about 50,000 calls slow, and the p99 of its seconds is 8 to 16 ms.
`SCHED_IDLE` disturbed least, but was not adopted: the same threads serve the callers' reads and write-backs, which would starve on a busy machine. A long time slice and `SCHED_BATCH` showed no gain.
So a short path gets at most 8 batches, the smallest window that was measured, and a longer one 8 for each millisecond.

Uniform cold reads reached 459,000/s. They do not use this path, and the volume thread's profile is still flat.

### The lines

Until the lines were loaded, 80 to 100% of the calls were slow. Their load waited until no caller needed a line, which under traffic is almost never, so the callers loaded the hot set themselves, from all 13 members.
The lines now load beside those reads, in four short bulk batches, into pooled bodies. On 12 CPUs of an overloaded machine that took 0.6 to 0.7 s, with 1 million sectors; two batches took 0.85 s.

Home threads now also yield every 25 us, and take 32 slots of the pool per lock. That machine was too noisy to show any effect of either, and **the p99 of a whole minute has not been measured with these changes**.

## A scattered hot set

**Problem.** The benchmark's hot set was the first 1% of the sectors, which this load reads first. Once it was scattered, the p99 of the first minute was **6 to 9 ms instead of 2.2**. There are two starts:

- **The hot sectors are in their homes**, as after a fill or when the hot set has moved. Each first update reads its home, and takes a line, for which an old line is read and written back.
- **The hot sectors are in lines**, as for the successor of a signer with the same traffic.

The figures are from idle VMs with 32 AMD EPYC vCPUs, 3 million sectors and 20,000 updates/s from the attach, one run each. A run ended 3 or 4 s after the load, and **the minute's p99 is extrapolated** by repeating its last seconds.

The window and the page faults are not the cause. These runs precede the changes below:

| hot sectors, window in batches | minute's p99, ms | p99 of the first five seconds, ms | load, s |
|---|--:|---|--:|
| in homes, 8 | 7.7; 6.3 | 17, 10, 5.2, 4.0, 4.9; 12, 6.9, 4.1, 3.5, 3.1 | 6.8; 5.0 |
| in homes, 4 | 9.0 | 16, 11, 4.1, 3.3, 3.5 | 7.9 |
| in homes, 2 | 6.7 | 12, 5.4, 3.3, 2.9, 2.6 | 11.7 |
| in homes, 8; prefault threads at `SCHED_IDLE` | 7.0 | 13, 8.3, 3.6, 3.3, 2.8 | 5.3 |
| in homes, 4; that, and huge pages for the heap | 8.6 | 21, 12, 3.7, 3.3, 2.3 | 7.5 |
| in lines, 8 | 3.4 | 7.8, 4.5, 4.0, 3.2, 2.7 | 4.4 |

The first two seconds decide the minute, and the load of the lines ran during them. Its four batches are a closed loop on the volume thread and the cache array, so each of an update's five passes through them waited behind it.
On 12 CPUs of a busy machine, with the hot sectors in lines, the first half second had:

| the load of the lines | p50, ms | p99, ms |
|---|--:|--:|
| 4 batches of 32 | 5.4 | 13 |
| 8 batches of 128, done in 0.6 s | 20 | 34 |
| 1 batch of 16 | 2.5 | 8.7 |
| none, and no load of the homes | 1.8 | 4.6 |

So [the earlier decision](#the-lines) was wrong: the callers load their hot lines in the commits' packets, more cheaply than the load can do it for them. **Beside callers, one batch of lines is now read while no other line is, and the homes follow the lines.**

A scheduler trace showed a second cost. Each chunk of the resident table grew the volume thread's heap, with 1,400 `mprotect` calls per second, and that thread slept 48 ms of each second on the process's `mmap_lock`. The table is now reserved at once. Its effect on the p99 was not measured by itself.

### Result

On another idle VM, with the changes above and the [rounds](cold-reads.md#rounds). Its host withheld under 0.05 cores, against 0.3 to 1.4 in the first table, so compare only within this one. The rows without yielding switch only that rule off.

| hot sectors | the load yields | minute's p99, ms | first second's p99, ms | load, s |
|---|---|---|---|---|
| in lines | no | 2.9 | 6.6 | 4.6 |
| in lines | **yes** | 1.8, 1.9 | 3.0, 3.3 | 6.2, 6.0 |
| in homes | no | 2.7 | 6.9 | 4.5 |
| in homes | **yes** | 3.1 | 9.7 | 6.1 |

Yielding helps a successor, which is the usual start. It does not help a hot set in its homes, and may cost it a tenth. The seconds of the load have a p99 of 2.8 to 4.0 ms, and those after it 1.1 to 1.6.

**The targets are missed.** About 30,000 of the minute's calls are first reads of a hot sector, against the 12,000 that a p99 leaves out, and a lone cold read takes 1.0 ms: its home thread wakes 13 enclaves in turn.
The remaining levers are to let the sender threads share those 13 writes, to decode lines off the volume thread, and a list of the hot sectors that survives their eviction.
