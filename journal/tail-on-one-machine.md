# The update's tail on one machine

**Problem.** A plain Tokio program had a p99 of 3.6 to 4.2 ms, and 20 to 23 ms in its worst second. Runs with a kill had calls of 76 to 113 ms.

**Method.** VMs with 32 AMD EPYC vCPUs, 3 million sectors in 64 homes, 20,000 updates/s, and release builds without LTO. Throwaway probes logged each call above 6 ms, and each loop iteration above 2 ms of the signer's threads and the lanes, with its CPU time, faults and context switches.
The hypervisor withheld 0 to 15 cores, changing by the minute. So switches **alternated every 80 ms within one run**, and the tables have only runs with under 0.2 stolen cores. A cell has one value per run.

## The slowest call

It was neither a regression nor an effect of the kill. In 12 kills each, with 0.7 to 4 stolen cores, the slowest call took 10 to 34 ms on 9a66ad0d and 10 to 36 ms on 5bf34ebc. One call took 91 ms before any kill: [the body pool stalled the load](bugs/body-pool-stalled-cold-reads.md).

## The worst second

It was the first, and only in a process that had [just closed a loaded volume](bugs/closed-volume-stalled-the-next.md), as that program does after its fill.

## Bulk work holds its CPU

During the load, the slowest 5% of the calls waited 1.0 to 1.5 ms for their Tokio task to start, while 60% of the CPU time was idle. The kernel queues a woken thread behind a running one, [probably](polling-and-affinity.md#the-tail-and-three-wrong-guesses) because it takes a halted vCPU for a preempted one.
The running one was mostly a **prefault thread**, which touches 32 MiB without a pause. Earlier work had suspected only the home threads.

| during the load, ms | p95 | p99 | thousand sectors/s |
|---|---|---|---|
| no yields | 3.7, 3.2 | 4.8, 4.4 | 637, 558 |
| the prefault threads yield | 2.1, 2.5 | 2.8, 3.2 | 616, 557 |
| **the home threads too** | 2.0, 1.7 | 2.9, 2.5 | 609, 551 |
| the lanes too | 2.1, 1.7 | 4.4, 2.9 | 625, 550 |
| the load paused, in other runs | 1.2, 1.4 | 1.5, 1.8 | |

| during the refill after a kill, ms | p95 | p99 |
|---|---|---|
| no yields | 3.0, 3.9 | 5.0, 5.6 |
| only the lanes yield | 2.9, 2.6 | 5.4, 4.6 |
| only the threads that back a joiner's tables | 2.9, 3.3 | 4.3, 5.4 |
| **both** | 2.0, 2.2 | 3.0, 3.3 |

`YieldTimer` yields after 100 us of work. A yield that took over 1 ms suspends that for 20 ms, because beside a compute-bound process each would cost a time slice. A lane with one member does not yield, as it may be the cache array's.

| `ramvault bench --fault kill` | no yields | yields |
|---|---|---|
| after the load: worst second's p99, ms | 8.3, 6.4, 7.2 | 6.3, 5.5, 6.5 |
| slowest call, ms | 13, 11, 12 | 9, 9, 12 |
| full redundancy, s, in steps of 1 s | 4.3, 4.2, 4.2 | 5.3, 4.3, 4.3 |
| during the load: worst second's p99, ms | 12.7, 10.0, 10.1 | 12.1, 10.7, 9.1 |
| slowest call, ms | 23, 17, 19 | 24, 20, 18 |
| full redundancy, s | 5.4, 5.3, 5.3 | **6.4, 6.3, 6.2** |

**The cost** is that second of redundancy, 0.3 to 1.8 cores in those runs, and up to 4% of the cold reads. The yields were not measured on separate machines. The home threads' yields had been [deleted before](kill-during-the-load.md#the-home-threads-yielded-to-the-lanes), when the lanes did not yield in turn.

### What gained less

| change | result |
|---|---|
| Prefault and home threads at `SCHED_IDLE` | As good as the yields, at up to half of the load's rate. They would starve on a busy machine |
| Time slices of 100 us for the foreground, or 50 to 100 ms for the bulk threads | Within the noise |
| `SCHED_IDLE` or `SCHED_BATCH` for the homes' lanes | Worse: a p99 of 6 to 10 ms during the refill |
| The home threads on 12 CPUs; the homes' lanes on 16 | A p95 of 2.5 instead of 3.5 ms; 2.0 to 2.4 instead of 3.3 to 3.9. A library cannot choose CPUs |
| Pinning the volume thread and the senders; senders that poll for 2 ms | No clear gain |
| At most 24 bulk results per iteration of the volume thread | No clear gain. Steps above 150 us took that thread 2% of its time |
| A window of 4 batches instead of 8 | A p99 of 2.1 instead of 2.9 to 3.5 ms, for a load that takes 1.7 times as long |
| Loading the homes beside the lines | The p99 of 30 s rose from 3.8 to 4.5 and 4.8 ms |

## A short path counted as long

The load's new window took a path for long if no commit or batch had taken under 0.8 ms. In 7 of 12 attaches, the first second's p99 was 14 to 21 ms, and the load ended early. So the first samples were probably slower, and the load, which then ran beside the callers' first reads, kept them so.
In the first second, 4 ms of the lowest latency now count as a queue. A rule that took every path for short during that second had 3.2 to 8.1 ms in six attaches, but starved a load across 10 ms.

## The single runs that had become worse

7d5a1cfb, the earlier measurement's commit, alternated with 16616018, at under 0.2 stolen cores.

| load | 7d5a1cfb | 16616018 | verdict |
|---|---|---|---|
| Peak with each `bench`'s hot set, thousands/s | 232, 230, 233 | 216, 227, 234 | The load's change, and the VM |
| Peak with one contiguous trace | 224, 221, 230 | 247, 246, 250 | |
| A moving hot set, p99 of 7 s, ms | 6.7, 7.4, 6.9 | 3.3, 4.6, 3.3 | Better now. The run with 17.5 ms was not repeated on its commit |
| One member per enclave, p99 of 8 s, ms | 10, 8.4, 17 | 16, 16, 15 | Probably the load's change: each first read of a scattered hot sector wakes 13 processes. Not separated |
| Uniform cold reads, thousands/s | 406, 393, 413 | 347, 376, 376 | A regression, on 18 cores instead of 22 |

The reads have two causes, and both stay. In four runs of 2 s they reached 374,000 to 382,000/s. Without the [confirmation before an eviction](only-copy.md) that was 402,000 to 422,000, and without the [batches' interval](overload.md#what-remains) 404,000 to 411,000, on 4 cores more. Without these, the rounds and the yields, it was 443,000 to 452,000.

## Result

[Against 9a66ad0d](../docs/performance.md#results), with the release profile, the plain program's worst second fell from 27 and 30 ms to 6.8 and 5.9. **The p99 of a whole run did not improve**, and neither did a kill during the load.
`bench`'s fourth and fifth seconds are faster, but its first one is slower, which is not traced. The load's window and the read rounds changed in the same commits.

## What stands in the way

- **A p99 of 1.4 ms.** The loaded volume alone has 1.2 to 1.4 ms. Before that, a tenth of the updates are cold, and with the load paused their seconds have a p99 of 1.5 to 1.9 ms. The first second is nearly all first reads of hot sectors, with a median of 2 ms.
- **5 ms in the kill's worst second.** After the load, only the second of the kill usually exceeds it, with the exits, the seals and the new processes; that second was not split further. During the load, a cold read needs ten lanes that all refill.
