# Peak writes and cold reads

The lock and the combiner described here are gone: see [one-owner.md](one-owner.md). b8009caf has them.

Targets: 600,000 writes/s at 25 us of CPU each, and 500,000 cold reads/s. [performance-0.3.0.md](performance-0.3.0.md) has later figures.
This entry has two rounds. [The second](#second-round-the-lock) took writes from about 265,000 to 335,000-400,000/s, and reads from 290,000 to 400,000-500,000/s.

Figures come from `ramvault bench --rate 0` (8,192 open operations) on 64 homes and a cache array, one run of 3 s each, on a 32-vCPU AMD EPYC VM
that ran nothing else. Its CPU has no GFNI, VAES or AVX-512, unlike the Zen 5 for which the targets were set. A Zen 5 was available only with a load
average of 50 to 280; those figures are marked. Differences below about 20% are within the noise.

## Roofline

On Zen 5, the bare messages of a write cost 12.8 us in large batches (25 cores for 1.95 million/s), and its cipher, code and tags 5.1 us
([codec.md](codec.md)). With an estimated 2 us of session encryption, that is 20 us, or 1.6 million/s on 32 cores. One round to an array costs
13 wakeups of 35 us or more whatever it carries, so 25 us per write needs batches of about 100 sectors.

## Result

| | before | after, 1 million sectors | after, 3 million (host oversubscribed) | after, 3 million, busy Zen 5 |
|---|---|---|---|---|
| writes/s, CPU each | 99,000, 209 us | 297,000, 73 us | 212,000, 86 us | 209,000-293,000, 70-81 us |
| random reads/s | 111,000 (busy Zen 5, 1 million) | 414,000 | 374,000 | 330,000 |
| sequential reads/s | | | 364,000 | 393,000 |

## Each change by itself

Each row removes one change from the version named, on 1 million sectors unless it says otherwise. The "before" figure for writes above is from 3 million.

| change | without | with | version |
|---|---|---|---|
| A caller queues its operation instead of sleeping on the volume's lock: writes | 124,000/s, 177 us | 297,000/s, 73 us | final |
| the same: reads | 141,000/s, 154 us | 414,000/s, 29 us | final |
| Commands wait for a home's share of the open operations: reads | 347,000/s, 46 us | 414,000/s, 29 us | final |
| the same: writes | 303,000/s, 75 us | 297,000/s, 73 us | final |
| the same: writes | 85,000/s, 204 us | 102,000/s, 152 us | early |
| `std`'s mutex instead of `parking_lot`'s: writes | 132,000/s | 147,000/s | early |
| Members reuse cells: writes (busy Zen 5, 3 million, two runs) | 79 and 83 us | 76 and 81 us | final |
| Members prefetch a batch's cells, together with larger glibc caches: reads | 186,000/s | 186,000 and 205,000/s | early |

The last three are within the noise. They stay because profiles showed their cost: `malloc` and `free` were a fifth of a member's samples.

Not measured alone:

- **Leaving the cache array under a backlog.** Counting only the cache array's own backlog kept a closed loop at that array's rate, 102,000/s, against
  152,000/s with `--write-routing always-direct` and no spares. Hot sectors also kept their lines. The backlog now includes direct writes, lines are written back at once, and a
  backlog that persists holds this mode for 500 ms.
- **`mimalloc` in the `ramvault` command.** With glibc, page faults were 40% of the submitting threads' samples, and `free` 16% for reads. Both left the profile.
- **Two partial entries or read requests in flight per home**, so that batches grow with the round trip. It is meant for real networks.

## Wrong guesses

- Batching came first and changed nothing (99,000 against 101,000/s). Only about 1,500 of 8,192 operations were open: the callers slept on the lock, so there was nothing to batch.
  Letting the first caller wait on behalf of the others gained nothing either (104,000 against 102,000/s). No caller may sleep.
- 16 home threads instead of 8 were no faster for writes (350,000 against 382,000/s) and slower for reads (327,000 against 422,000/s).
- `direct_write_rate` of 40,000: 50,000 writes/s then took 26 cores instead of 5, and 100,000/s had a p99 of 63 ms instead of 13.
- Larger glibc caches and trim thresholds in the enclaves, a `notice_delay` of 30 ms and a hedge timeout of 20 ms gave no gain above the noise.
- [Omitting spares](omitting-spares.md) gains 17%, and collapses when a member is late.

## What limited it after the first round

On the busy Zen 5, at 300,000 writes/s, members take 45 us per write, 78% of it in user space: copies, allocation, the table and the tags, spread
over many functions. That suggests cache misses in 832 processes that each start cold; hardware counters were not read. The signer takes 23 us. A third of the cores is idle and more
threads do not help, which points to the volume's single lock. Next steps: shard `VolumeState` by home, and store an entry's cells in one allocation, straight from the frame.

200,000 offered writes/s is more than the cache array carries and less than `direct_write_rate`. That load reached 174,000 to 192,000/s, with `overloaded` errors.

## A lone cold read

On the busy Zen 5, the median is 1,180 to 1,410 us. The bare messages to 10 of 10 members take 569 us, so the target of 1.5 times that is missed.
With `up --cache-cpus 0` it is 555 us. The cause is the CPU affinity that put a home's members on one CPU at the time of this measurement: they wake in turn.

## Untuned traces

`benchmarks/generate_trace.py`, 4 s, 3 million sectors, host oversubscribed. No trace had an error or a wrong answer.

| trace | p50 | p99 | cores |
|---|---|---|---|
| strides | 1.3 ms | 7.4 ms | 5.2 |
| deletion sweep | 1.3 ms | 9.9 ms | 17.8 |
| scans | 4.2 ms | 18 ms | 17.8 |
| moving hot set | 8.6 ms | 42 ms | 15.0 |
| bursts | 28 ms | 196 ms | 14.1 |

The worst gap is not fixed. All but the strides send 5,000 to 20,000 or more single reads or discards per second to the homes. That is too few per home to batch, and each wakes 10 to 13 members.
A run this short also starts with an empty read cache.

## Second round: the lock

The Zen 5 VM with nothing else in it, 3 million sectors, 3 s per run. Its hypervisor withheld between 0 and 2.7 cores, and one configuration gave 314,000 to 401,000 writes/s within ten minutes.
So only differences that repeat mean anything.

**Finding.** Timing the lock showed it held 78 to 90% of the time, 3 us per operation, against 0.7 to 1.6 us for the state machine alone. The samples were on about ten single loads of 200 to 350 ns each:
the hash table, the entry, the operation's slot, a body's length and reference count, and each queue. The lock moved between 12 threads, and its data moved with it.

**Wrong guess.** Prefetching those loads was expected to be enough. Alone it changed nothing: 257,000 against 281,000 writes/s, and 2.6 against 2.8 us under the lock. The misses were too many and too scattered.

**What worked** was a queue for every input, an inbox for each worker outside the lock, and one thread that applies the queue under load and hands the results away.
Time under the lock fell to 1.4 to 1.8 us, reads went from 296,000 to 506,000/s, and writes from 257,000 to 302,000/s, at which point the members were the limit.

Each row removes one change from the finished version. Two runs each, in thousands per second:

| change removed | writes | reads | verdict |
|---|---|---|---|
| none | 331, 314 | 459, 405 | |
| Only the combiner takes the lock from 128 open operations (the queues stay) | 408, 315 | 376, 392 | kept for reads |
| Prefetching | 317, 291 | 416, 422 | kept; about 5% for writes |
| Sealing in one buffer per thread and writing a large frame at once | 282, 276 | | kept; 15% |
| A home's commit notice after 20 ms instead of 10, so that the next batch carries it | 290, 275 | | kept; 14% |
| A batch waits 250 us per sector instead of 100 | 356, 291 | | kept; within the noise here, and 417 against 314 in an earlier pair that also changed the notice |
| Dropping an entry's shards once they are sent | 341, 303 | | no gain here; kept for [faults](latency-during-faults.md) |
| Bulk writes bypass the read cache | 322, 324 | | no gain; removed |
| Results go to a worker that is awake | 333, 299 | | no gain; removed |
| 16 home threads instead of 8 | 332, 314 | 464, 473 | no gain; the default is 10, for bursts of single reads |

Under 2 million offered writes/s, the combiner spent its time on refusals and served 213,000/s. A caller now refuses by itself when the published count of open operations is at the limit: 455,000/s.

[member-storage.md](member-storage.md) has the members' part.

**What limits it now.** A write costs 55 to 70 us: about 37 in the members and 25 to 30 in the signer, so even 32 full cores would give about 530,000/s. Its 26 shards are 11 KB,
which pass through the encoder, two session ciphers, four copies, the tags and the wipes, mostly from memory that is not cached. Waking a member costs its sender 30 us, which is 13% of a home thread.
The combiner is 70% busy at 320,000/s. Without CPU affinity one run gave 187,000/s against 303,000/s. The remaining large step is [omitting spares](omitting-spares.md), with the writer supplying them to late members.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Throughput

Throughput grows with the number of open operations, because a message costs a member one wakeup whatever its size. Keep about 128 operations open per home array for bulk work.
A request goes at once while fewer than two are unanswered at its home. Beyond 256 open operations, and unless a write waits for a cache line, a home's commands also wait for its share of the excess: at most 128 sectors, and 250 us per sector of that share.

The library sets no allocator and pins no thread.
