# The commit path: cache array, quorum and batching

`ramvault bench --op write --rate 20000`, one value per run. `polling-and-affinity.md` has the method and the noise. Each row changes one setting.

| configuration | p50 us | p99 us | cores |
|---|---|---|---|
| defaults: 10+3 cache array, commit at 8, 8 eager members, 3 open entries | 542, 376, 453, 554 | 1,377, 927, 1,039, 1,691 | 4.7 |
| `--write-routing always-direct` | 1,411 | 7,031 | 20.3 |
| `--commit-quorum 10` | 464, 593, 639 | 1,653, 1,414, 2,447 | 5.2 |
| `--eager-members 13` | 420 | 1,265 | 5.2 |
| `--max-open-entries 1` | 340 | 956 | 4.6 |
| `--max-open-entries 99` | 420 | 1,047 | 4.7 |
| `up --cache-parity 5` | 711, 558 | 2,121, 1,783 | 4.5 |

## Cache array against direct writes

The cache array is the largest gain: a fifth of the p99 on a quarter of the CPU. Members received 65,000 messages per second instead of 300,000.

A fallback to direct writes at 256 uncommitted writes was metastable. A stall of 13 ms reached it, each direct write then woke 13 processes, and that prolonged the stall. The threshold is now 4,096.

## Commit at 8 against 10

Waiting for 10 had a higher p99 than each default run beside it, by a fifth or more, and cost 0.5 cores. It also needs every remaining member once 3 have failed. The default is 8.

## Eager and lazy members

Sending at once only to the 8 members that a commit needs, and to the rest within 1 ms, saves 0.5 cores at the same latency. If an eager member stops, a commit waits for at most that 1 ms.

## Open entries

On loopback the limit makes no measurable difference. On a slow network it makes entries grow with the round trip. A limit of 1 would add up to a round trip of waiting there, so the default is 3.

## A 10+5 cache array

It commits at 10 of 15 and survives 5 losses. Its p99 was about 1.5 times as high. The default stays 10+3, which also matches the homes' tolerance.
Choose 10+5 where losing the whole volume to a fourth failure matters more than half a millisecond.

## Later

The cache array of a new volume commits at 10 of 13, with a code that needs no spares. `commit_quorum`, `eager_count` and `lazy_delay` are gone; c2e51284 has them. See [commit-bytes.md](commit-bytes.md).

## The redesign

**Problem.** Valkey's update has a p99 of 0.6 to 1.9 ms on one machine, depending on the machine, on about 11 cores. The target is half of both. Release 0.3.0 has 3 to 4 ms warm.

On one 32-vCPU machine with 3 million sectors at 20,000 updates/s, three runs each, in ms. One home array has 26 processes, and so stood in for shared enclaves.

| release 0.3.0 | 64 homes | 1 home | Valkey |
|---|---|---|---|
| p99 of 20 s, hot sectors in their homes at first (noisy host) | 22, 12, 14 | 3.0, 3.5, 2.5 | 4.9, 1.7, 6.3 |
| worst second, 3 members of each array killed (noisy host) | 45, 46, 26 | 12, 61, 11 | |
| p99 of 8 s, hot sectors in lines | 4.3, 3.4, 3.2 | 3.0, 2.9, 2.8 | 1.9, 1.7, 1.7 |
| its cores | 8.4, 7.8, 7.5 | 5.8, 5.4, 5.4 | 11 |
| peak updates/s, in thousands (noisy host) | 148, 153, 213 | 102, 84, 98 | 101, 120, 109 |

So fewer processes fix the cold start, and not the steady p99. Neither did these throwaway changes on 1 home, each on top of the last:

| change | p50 | p99 |
|---|---|---|
| members poll on 13 CPUs of their own | 1.0 to 1.2 | 2.4 to 3.1 |
| the signer's threads are pinned, and all poll | 0.8 to 0.9 | 2.9 to 3.0 |
| only sectors in memory, so one round trip | 0.6 to 0.8 | 1.3 to 3.1 |
| a whole round is written in one step, with one open entry | 0.7 to 1.0 | 1.6 to 1.9 |
| `update_many`, which saves two thread handoffs | 0.5 to 0.7 | 1.2, 1.3, and 51 on a disturbed host |

All figures below are from otherwise idle VMs with 32 AMD EPYC (Zen 3) vCPUs, over loopback. Each table is from one VM, and a cell has one value per run.

### Roofline

The arithmetic is irrelevant: an update's cipher, code and session encryption take about 10 us. **The limit is that a write to a sleeping process costs its sender 18 us**, most of it the interrupt that wakes a halted vCPU, and a commit needs ten.

A throwaway C program measured that floor. It takes 20,000 arrivals per second, sends 660 bytes of each to 13 processes that work for 5 us per wakeup, commits at 10 acknowledgments, and wakes a waiting thread. Three runs of 1.5 s, in us:

| who writes | open entries | p50 | p99 | cores |
|---|--:|---|---|--:|
| one sleeping thread | 1 | 412, 407, 405 | 713, 831, 666 | 2.6 |
| one polling thread | 1 | 457, 405, 493 | 765, 674, 834 | 2.4 |
| the same, reading between writes | 4 | 377, 323, 315 | 565, 529, 544 | 2.7 |
| the same, 3 members only every sixth entry | 2 | 380, 402, 360 | 634, 790, 648 | 2.7 |
| one `io_uring` call per round | 1 | 368, 357, 363 | 572, 763, 704 | 2.9 |
| the same | 4 | 418, 435, 459 | 727, 774, 831 | 2.8 |
| 1 polling sender beside the polling owner | 4 | 278, 286, 293 | 464, 507, 519 | 4.1 |
| **2 polling senders** | 1 | 252, 268, 293 | 403, 417, 459 | 5.6 |
| the same | 4 | 227, 211, 237 | 503, 507, 529 | 6.2 |
| 3 polling senders | 1 | 233, 227, 223 | 391, 366, 364 | 7.1 |
| 4 polling senders | 1 | 237, 229, 228 | 423, 409, 421 | 8.3 |
| 4 sleeping senders | 1 | 292, 288, 302 | 457, 453, 459 | 4.8 |
| 2 polling senders, 13 polling members | 2 | 111, 111, 111 | 1,432, 320, 478 | 15.4 |
| one thread, members polling on 3 CPUs | 2 | 177, 206, 260 | 333, 381, 456 | 4.0 |

`io_uring` saves 3 us of the 18, and then reads no acknowledgment for a whole round, so it was not built. Writing to the quorum's members first means nothing when any ten make a quorum and the writes go round in turn.

The load generator adds its timer (40 us), and Tokio three wakeups of a task (45, 40 and 60 us). **So the roofline of an update is a p50 of about 0.45 ms and a p99 of about 0.7 ms, on 6.5 cores.**
Half of the fastest Valkey figure, 0.3 ms, is below the bare messages.

### Where the time went

Throwaway timestamps followed each update through its stages. The load is 20,000 updates/s on 10,000 sectors that are in memory, for 3 s. A cell is the mean of the fastest 90%, and then of the calls around the p99, in us.

| stage | before | after |
|---|---|---|
| the generator's timer | 44; 49 | 39; 47 |
| its task starts | 49; 249 | 63; 153 |
| the call reaches the volume thread | 37; 71 | 15; 40 |
| the value reaches the task | 71; 136 | 42; 100 |
| the write waits for an entry | 105; 346 | 59; 193 |
| **encoding, and ten socket writes** | **415; 792** | **233; 395** |
| the tenth acknowledgment | 127; 183 | 94; 108 |
| the result reaches the task | 104; 363 | 58; 138 |

A real write takes about 30 us and not 18, and its profile is flat. The wait for an entry is a fraction of the round trip, so it shrinks with the writes.

### Each change by itself

The same load, two runs each. Most rows also have the polling for the value that was dropped, as the last rows show.

| configuration | p50 | p99 | cores |
|---|---|---|--:|
| before: the volume thread writes, one socket per iteration | 1,212, 974 | 2,026, 1,901 | 4.0 |
| 1 polling sender | 1,053, 925 | 1,992, 1,819 | 4.6 |
| the same, 8 open entries instead of 4 | 839, 671 | 1,811, 1,335 | 4.9 |
| that, and the sender encodes every entry | 1,076, 1,028 | 1,815, 1,724 | 4.5 |
| that, but the volume thread writes too | 903, 900 | 1,822, 1,771 | 5.1 |
| **2 polling senders** | 591, 602 | 1,102, 1,092 | 6.8 |
| the same, 1 open entry | 630, 627 | 1,109, 1,099 | 6.5 |
| 3 polling senders | 609, 666 | 1,099, 1,245 | 8.2 |
| 4 polling senders | 652, 712 | 1,189, 1,258 | 9.0 |
| 2 polling senders and 8 open entries | 609, 690 | 1,119, 1,475 | 6.7 |
| that, and no thread yields | 736, 768 | **2,173, 2,317** | 6.1 |
| that, with huge pages for the signer's heap | 590, 704 | 1,238, 1,376 | 6.6 |
| that, and the task sleeps until it has the value | 585, 588 | 1,002, 1,080 | 6.4 |

**The tail was the polling itself.** This kernel queues a woken thread behind a running one although other CPUs are idle. A Tokio worker behind a thread that polls without yielding waits for the end of its time slice: in the slow calls,
each of two wakeups took 0.6 to 0.8 ms. That is probably why more polling never lowered the p99 before. One `sched_yield` per idle iteration halves it.

**A job is created late.** With a job for each of the 13 sessions in the queue, a new entry missed all of them and waited for a second turn: the writes' stage took 486 and 530 us instead of 458 and 434, with one sender.

### The background load

With 64 homes in 13 shared enclaves and 3 million sectors, the p99 was 3.2 to 6.4 ms in each of the 25 s that the [load](preload.md) took, and 1.7 to 1.9 ms afterwards. Every stage was slower during it.
Single runs of 3 s, from the third second after an attach; each row changes one thing:

| change | p50 | p99 | signer's memory after 4.5 s, GB |
|---|--:|--:|--:|
| batches of 128 sectors | 1,182 | 3,633 | 2.7 |
| no background load | 909 | 2,315 | |
| **batches of 32** | 989 | 2,505 | 1.8 |
| one batch in flight | 1,024 | 2,891 | 1.8 |
| home threads yield after each sector and each write | 989 | 3,019 | 2.4 |
| 2 home threads instead of 8 | 882 | 3,669 | 2.8 |
| home threads at nice 19; `SCHED_BATCH`; `SCHED_IDLE` | 1,129; 1,118; 1,044 | 3,385; 3,363; 2,907 | |
| home threads on CPUs of their own | 913 | 2,563 | |
| huge pages for the heap; 64 MiB of `top_pad` | 1,121; 1,063 | 3,589; 3,451 | |

A batch takes its home thread over a millisecond. Tasks are woken behind it, and a cold read waits for it, so a row that cures only the first still has a slow read. Shorter batches cure both, and are used while a caller waits for a commit.
The price is a slower load under traffic. My first guess, page faults, was wrong.

### Throughput

The limit is the volume thread, and its profile is flat cache misses. In thousands per second, single runs of 3 or 4 s with a read cache. Compare only within a row, or among the last three.

| change | peak updates | uniform reads | 200,000 updates/s: p50, p99 in ms |
|---|---|---|---|
| two polling senders, 8 homes of 13 processes | 235 | 362 | 25, 45 |
| 64 shared homes; a list for the write-back queue, which was 15% of the thread; more prefetching | 238 | 316 | |
| 64; 256 inputs per iteration | | | 31, 102; 18, 47 |
| 256 inputs, and loaded bodies are prefetched. Then a sender wakes the home threads | 271; 307 | 424; 460 | |
| a sector keeps its line under a backlog: without; with that wakeup | 283; 286 | | 8.6, 18 |
| no direct writes at all | 214 | | 7.5, 16 |

The queue's list and the prefetching were not timed by themselves, and the second row shows no gain: it also has 64 inputs per iteration, which was a mistake.
At 200,000/s a backlog made the hot sectors give up their lines, their direct writes waited for their homes' batches, and that kept the backlog alive. They now stay, which also [saves a slow link](relay.md) a quarter of its bytes.

The targets of 330,000 updates/s, 5 ms at 200,000/s and a million reads/s are missed. They need 3 us per update and 1 us per read of that thread, against 3.5 and 2.2. Sharding `VolumeState` is the remaining lever.

### Result

One run each of the default `up --arrays 64 --sectors 3000000`, with all of the above. No call failed, and no answer was wrong.

| load | result |
|---|---|
| 20,000 updates/s for 60 s from the attach | p50 1.0 ms and **p99 3.5 ms** on 9.5 cores. The load took 52 s. Most of its seconds had 2.4 to 3.2 ms, its last eight 3.1 to 5.3, and the seconds after it 1.4 to 2.5 |
| the same for 8 s with a read cache, and the hot sectors in lines | p99 2.4 ms on 8.4 cores |
| 3 enclaves of every array paused; killed | slowest call 10.8; 19.1 ms |
| 200,000 updates/s with a read cache | p50 7.3 ms, p99 15 ms |
| peak updates; uniform reads | 229,000/s; 428,000/s |

So the main job misses its target: in the first minute the p99 is a cold read during the load, and the load makes that minute worse than a read cache does. Its last seconds probably have few arrays left; they were not traced.
**Keeping the lines costs a quarter of the peak** once all hot sectors have one, which the rows of 283 and 286 above hid: earlier runs had released their lines. It stays, for the p99 at 200,000/s and on slow links.

### What failed

- **No handoff for the read.** The task polled for up to 40 us for its value, which then arrived after 6 us instead of 42. But the next task waited for that worker, and started 20 us later, as did the one that got a result. The p99 was no better, for 0.3 cores more.
  A lock around the state would have the same best case, so it was not built.
- **Members on 3 or 4 CPUs**, the best row per core of the floor. With real members the p99 was 2.0 to 3.0 ms, polling or not, or 1.3 ms with two senders: tasks were woken behind them. Polling members on any CPU gave a p50 of 417 us and a p99 of 1.5 ms, on 16 cores.
- **I/O threads that own connections** were not built. Receiving 13 acknowledgments takes the volume thread about as long as two writes, and the sessions' hints and redials would have been split over threads.

## The steady state at full size

**Problem.** With all 3 million sectors in the signer's memory, an update had a p99 of 1.4 to 1.7 ms, against 1.0 to 1.1 on 10,000 sectors.

The figures are from otherwise idle VMs with 32 AMD EPYC (Zen 3) vCPUs and the default `up --arrays 64 --sectors 3000000`. One signer waited until the volume was loaded and the cache array was evicting.
It then ran phases of 2 or 3 s at 20,000 updates/s, with throwaway switches changed in between. **Equal phases differ by up to 80 us at the p50 and 200 us at the p99.** Times are in us.

### What the full size adds

Evictions. Without them the p99 was 1,057, against 1,458 just before; after the changes below, 1,033 against 1,207 to 1,305. A third such phase had 1,518, on a disturbed host.

Part of that was a miscount. An eviction ends with an entry that discards 16 lines, 125 times a second. It has no bodies, but counted as 16 sectors. So it was passed to a sleeping thread for encoding, its 13 writes woke further senders,
and the next entry waited until it had 8 writes or this one had committed. Sizes now count only bodies.

The rest was not found. It is not the CPU time of the write-backs alone:

| the home threads and the homes' enclaves | p50 | p99 |
|---|---|---|
| as they are | 654, 665 | 1,304, 1,477 |
| the threads at `SCHED_IDLE`; the enclaves | 666; 654 | 1,252; 1,371 |
| both with a time slice of 50 ms, so that a wakeup preempts them | 652 | 1,345 |
| both on 6 CPUs that nothing else uses | 726 | 1,561 |
| that, and separate CPUs for the volume thread, the senders, Tokio and the cache array | 604 | **1,045** |

### Stages

A cell is the mean of the fastest 90%, and then of the calls around the p99. The first two columns are from one VM, and already have the shards computed by the senders.

| stage | 3 queued jobs | 13 queued jobs, started before the answers | the final code | separate CPUs |
|---|---|---|---|---|
| the generator's timer | 42; 124 | 45; 105 | 42; 83 | 36; 46 |
| its task starts | 52; 224 | 58; 173 | 52; 227 | 34; 53 |
| the call reaches the volume thread | 17; 36 | 25; 49 | 21; 44 | 27; 62 |
| the value reaches the task | 42; 136 | 59; 169 | 43; 156 | 46; 85 |
| the write reaches the volume thread | 21; 37 | 26; 41 | 23; 45 | 25; 48 |
| it waits for an entry | 55; 107 | 43; 106 | 38; 84 | 34; 153 |
| encryption | 11; 49 | 13; 49 | 9; 49 | 11; 27 |
| ten socket writes | 239; 367 | 209; 298 | 179; 275 | 184; 259 |
| the tenth acknowledgment | 102; 131 | 112; 152 | 98; 134 | 115; 170 |
| the result reaches the task | 65; 227 | 88; 217 | 67; 180 | 69; 128 |

**Tokio's three wakeups are now 560 us of the p99, against 160 of the median.** They shrink only with CPUs of their own, which a library cannot choose. Pinning only the library's polling threads gave 1,502.

### Changes

- **A message joins its session's job until the job starts.** All 13 jobs can then be queued. Before, only one job waited, so a sender idled whenever the volume thread was busy for the length of a write.
  The writes' stage fell by 30 us, and the enclaves need 0.5 cores more for the additional writes. By itself it changed the p99 by less than the noise.
- **The senders compute the shards.** The volume thread only encrypts an entry. It used to fill 13 parts, in 52 allocations that the senders freed, so each came from the allocator's slow path and from another CPU's cache.
  On a busy Zen 5 machine that stage fell from 37 us to between 5 and 11. A parity member's job now reads the whole stripe, so the senders read 30 KB per update instead of 8.
- **Three serial cache misses** of the volume thread are gone or prefetched: a body's length, a decision's operation, and a line's neighbors in the write-back queue. They were 4.0%, 3.6% and 3.2% of its profile at the peak on that machine, and then under 0.7%, 2.0% and 0.8%.

### All changes together

Three alternating runs on one VM, each with a new volume. A phase took 3 s, or 2 s at 200,000/s.

| measure | before | after |
|---|---|---|
| 20,000/s: p50 | 849, 745, 725 | 641, 637, 586 |
| p99 | 1,993, 1,481, 1,506 | 1,351, 1,388, 1,231 |
| cores | 6.9, 6.8, 6.7 | 7.6, 7.6, 7.5 |
| 200,000/s: p99 in ms | 13.1, 6.2, 7.0 | 6.0, 6.1, 5.3 |
| peak, in thousands per second | 244, 275, 270 | 251, 251, 266 |

The lower latency costs 0.8 cores, all in the enclaves, which wake more often. The peak's median is 7% lower, though inside the earlier range. It was not profiled against the earlier code.
The targets of 0.85 ms on 5.5 cores, 5 ms at 200,000/s and 330,000 updates/s are missed.

### What gained nothing

Four phases each, alternating. The last of each row is from a disturbed host.

| change | p50 | p99 | cores |
|---|---|---|--:|
| none | 609, 588, 613, 612 | 1,258, 1,207, 1,305, 1,327 | 7.4 |
| a sender yields after each write | 610, 596, 606, 611 | 1,648, 1,655, 1,535, 1,293 | 7.3 |
| the task polls 30 us for its value | 605, 602, 618, 622 | 1,323, 1,289, 1,325, 1,337 | 7.7 |
| 8 open entries, of any size | 590, 641, 589, 617 | 1,317, 1,945, 1,476, 1,337 | 7.4 |
| the senders poll for 1 ms | 572, 572, 621, 631 | 1,435, 1,227, 1,560, 1,276 | 7.7 |
| home threads at `SCHED_IDLE` | 576, 585, 621, 630 | 1,150, 1,253, 1,365, 1,422 | 7.6 |
| evictions of 48 sectors instead of 16 | 579, 569, 638, 641 | 1,320, 1,318, 1,603, 1,447 | 7.2 |
| 3 polling senders, with the first four changes and larger thresholds for large jobs | 750, 666, 711, 790 | 1,507, 1,417, 1,490, 1,897 | 9.2 |

In single phases, these were no better either: starting the writes before the answers, one or two open entries, encrypting or answering on a sender, and a time slice of 100 us for the foreground threads.
One polling sender had a p50 of 927 on 6.0 cores, and senders that sleep had 939 on 7.3, so their polling stays.

Writing at once to only 10 or 11 members was not built. The senders write without a pause, so an entry would still wait for ten writes, and the members would wake as often.
Reno instead of BBR saved at most 2 us of a bare write's 15 to 21.

## The peak with a scattered hot set

Single phases of 1.5 or 2 s on 3 million loaded sectors, on two VMs with 32 AMD EPYC vCPUs. The first one's host withheld about one core, and equal settings differed by 20% there.

| change | 200,000/s: p99, ms | peak, thousands/s |
|---|---|---|
| **first VM**, each direct write sent at once | 13.6; 8.4 | 193; 173 |
| the volume thread leaves small sends to the senders for 10 ms instead of 0.1 | 5.7 | 236 |
| decisions of updates before new calls | 16.5; 8.7 | 220; 231 |
| huge pages for the heap | overloaded; 7.3 | 191; 206 |
| 8 open entries; 3 polling senders; 64 inputs per iteration | 8.5; 8.3; 11.4 | 228; 197; 154 |
| **second VM**, with the longer stall timeout under a backlog, and the homes' commands sent together every 0.5 us per open call | 5.0; 10.1 | 238; 234 |
| without that interval | 5.7 | 243 |
| no direct writes | 4.7 | 254 |
| the volume thread at nice -15 | 6.2 | 250 |

Only the stall timeout was kept as a gain: the volume thread had been encoding and writing small jobs that merely waited behind large ones. The interval does not raise the peak, and saves the homes' threads and enclaves about 0.7 cores.
It is now [a third of the queue delay](overload.md#what-remains), which was not measured on 32 cores. The earlier code was not run on these VMs, so its 242,000 to 284,000/s, with a contiguous hot set, are no comparison.

**The targets of 330,000/s and of a reliable 5 ms are missed.** The volume thread is 90% busy, at 3.8 us per update, and no function has over 6% of it. Sharding `VolumeState` is still the lever, and moving the cache array's writer to a thread of its own a smaller one.

On the second VM, uniform cold reads reached 480,000/s, at 1.9 us of the same thread each, and 100,000/s had a p99 of 4.2 ms. Bursts to 100,000/s on cold sectors had a p99 of 9.4 ms over the first 10 s, against 29 before: 7 to 13 ms in the three seconds of the load, and 3.3 to 4.9 afterwards.

The steady p99 at 20,000/s is unchanged at 1.2 to 1.4 ms, and so are [its causes](#stages).
