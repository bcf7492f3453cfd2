# Refill

**Problem.** An array has less redundancy until a joiner is full. A joiner that pulls ten shards per sector moves ten times its size through one link and one thread.
The targets were 0.8 GB/s per joiner on one machine, and 2.3 times the link's floor on 13 machines. [docs/performance.md](../docs/performance.md) has the current figures.

## Declustered against joiner-side decoding

One 32-vCPU Zen 5 VM, otherwise idle, no client load, one run each. Time is from SIGKILL to 13 voters.

| mode | table | 1 joiner | 3 joiners |
|---|---|---|---|
| declustered | 3.14 GB | 8.7 and 9.8 s: 0.32 to 0.36 GB/s | 10.7 s |
| joiner decodes | 0.31 GB | 4.9 s: 0.065 GB/s | 7.3 s |

Declustered decoding is five times as fast and is the default. `--refill-mode joiner` runs the same code with the joiner as its own decoder.

Joiners share a decode without coordinating. They choose the decoder by range number, and a decoder sends each result to every joiner whose lowest open range is not above it.
A joiner that starts late so gets the second half for free while it requests the first.

## What was tried

| change | without | with |
|---|---|---|
| Back the table on helper threads | Page faults were 54% of the joiner's samples, and its thread was saturated at 0.35 GB/s | The joiner uses 0.42 cores, at the same rate |
| A decoder takes its own slot and the next nine as sources, not the first ten | two voters supplied nothing | the bytes that each voter sent are within 7% of the others; not timed alone |
| At most 192 open ranges instead of 32, on 13 machines | 138 MB/s | 205 MB/s |

**Wrong guess.** The page faults looked like the whole limit, because the decoders were only 58% busy on a loaded machine. Removing them moved the limit and not the rate.

## A second attempt at 0.8 GB/s

**It is still missed.** Old and new alternately, on a 32-vCPU VM that ran nothing else, with 1.34 GB per member and no pacing. Time is from SIGKILL to 13 voters.

| | before | after |
|---|---|---|
| 1 joiner | 3.76, 3.72, 3.90 s: 0.34 to 0.36 GB/s | 3.53, 3.35, 3.53 s: 0.38 to 0.40 GB/s |
| 3 joiners | 4.84, 4.99, 4.93 s | 4.69, 4.90, 4.75 s: 1.33 to 1.46 times one |
| 1 joiner under 20,000 updates/s | 4.1 s each | 3.8 to 3.9 s |
| Update p99 of the worst second of that refill | 17.5, 15.7, 18.3 ms | 15.7, 14.1, 14.9 ms |
| Update p99 of the second before it | 13.3, 13.8, 12.7 ms | 12.5, 8.6, 8.8 ms |

The ratio to the healthy p99 is below 2, but that is weak evidence: with a single home the healthy figure is itself about 10 ms.

The changes by themselves, on a shared VM whose speed drifted by 20% within minutes. Only figures in one row are comparable.

| change | result | kept |
|---|---|---|
| Decode, re-encode and erase one stripe at a time instead of 128, and prefetch cells | 14.1 us of CPU per sector before, 13.0 and 13.7 after | yes |
| A window of at most 6, 12, 18, 24, 48 or 192 ranges, which also shrinks with each queued reply | 0.30, 0.45, 0.47, 0.47, 0.49, 0.45 GB/s, at 10.3 to 12.0 us per sector | the shrinking |
| An allowed queue of 1, 2 or 4 times the base latency | 0.26, 0.32, 0.38 GB/s | no |
| 4 or 8 times | 0.37 and 0.38 GB/s. On 13 machines, 4 times took 6.5 to 7.4 s where a fixed 50 ms took 6.4 to 6.8 s | 8 |
| Request 1, 2, 4 or 8 consecutive ranges from one decoder, so that they share system calls | 0.42, 0.39, 0.41, 0.40 GB/s | no |
| Append short integers to a message without `memcpy` | within the noise of the profile | no |

**Wrong guess.** The kernel took 40% of the time, most of it per message, so batching looked certain to help. It moved the cost: a decoder's inputs for two ranges
no longer fit its CPU's cache, and the copies and the code then waited for memory.

**A bug that only several joiners showed.** The first version measured the queue against the lowest latency ever seen. A range that another joiner has requested
arrives almost at once, so the window then stayed at 2. Two joiners at the same position also yielded to each other. On 13 machines they refilled at a tenth of the rate.
The base latency is now measured again whenever the window is smallest, and a joiner yields only to one that is more than a window ahead.

## What limits it now

The decoders. Each of the 12 is one thread, about 80% busy. 0.8 GB/s allows them 6 us per sector. The best run took 10.5 us:

| per decoded sector | us |
|---|--:|
| Kernel: 20 messages per 128 sectors | 4.2 |
| Ten tag checks, and the joiner's tag | 1.3 |
| Copies and wipes | 1.3 |
| Session encryption and decryption | 0.9 |
| Serializing the items | 0.6 |
| Decoding, the checksum and the rest | 2.2 |

No part is large enough. Serving a range as one slice would save about 1 us, and needs a new message. Tags are per cell, so there is no single pass over a range.
One kernel call per range cannot save more than the 0.2 us that the code takes. Choosing decoders by load would stop joiners from sharing a decode, and
each range needs 10 of the 12 voters anyway.

A sender thread per member would take about 4 us off the main thread, for an estimated 0.75 GB/s. It was not built: a host that starves that thread would keep
plaintext shards in its queue after the member had reported their erasure. A thread that only makes the system calls is safe, and would give about 0.65 GB/s.

## On 13 machines

The nodes' tunnel carries 4.15 Gbit/s into one node when the others are idle, but 1.83 Gbit/s per node when all send to all, which is refill's pattern.
For 29.1 GB of shards that is a floor of 56 s or of 127 s. One joiner under load did 51% in 79 s, so it would take about 155 s: 2.8 or 1.2 times the floor.
The second figure is the fair one, but the target was stated for one link.

When two more joined halfway, the first slowed to half its rate, because decoders then served both halves of the table. It finished 10 s before the others.
A joiner now halves its window for each range that it receives from far ahead of its own requests. With 1.8 GB per member, under load, one run each,
the first joiner voted after 8.2 s instead of 13.8 s, and the other two after 13.2 s instead of 13.8 s.

A second set of machines carried 2.86 Gbit/s into the joiner's node, and 1.89 to 3.33 Gbit/s per node when all sent to all: floors of 81 s, and of 123 s for the slowest node.
One joiner of 31.4 GB took 155 s under load, which is 1.9 and 1.25 times those. With two more from 65 s on, the first voted after 144 s and the others after 206 s.
The earlier machines had needed 263 s. Nothing explains why the first joiner was faster in the second run; each is a single run.
