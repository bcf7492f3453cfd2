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

## What limits it now

The decoders. Each of the 12 is one thread, 72 to 100% busy, at about 12 us per decoded sector: ten shards served with a tag check each, ten received, one decode and checksum.
The profile is flat: copies 11%, the code 7%, tags 10%, wipes 6%, session encryption 9%, and the kernel's sockets. Ranges go round robin, so the slowest decoder sets the pace.
**0.8 GB/s is missed**, and needs either half the work per shard (serving a range as one slice of the table, with one tag pass and no per-sector items) or a second thread per member.

The same saturation delays cold reads, which need ten members. With 20,000 updates/s on that one array, of which nearly all are cold, one refill had not finished after 9 s, and the p99 by second was 20 to 91 ms.
The healthy run just before had 2 to 206 ms, so the ratio could not be measured there.

## On 13 machines

The nodes' tunnel carries 4.15 Gbit/s into one node when the others are idle, but 1.83 Gbit/s per node when all send to all, which is refill's pattern.
For 29.1 GB of shards that is a floor of 56 s or of 127 s. One joiner under load did 51% in 79 s, so it would take about 155 s: 2.8 or 1.2 times the floor.
The second figure is the fair one, but the target was stated for one link.

When two more joined halfway, the first slowed to half its rate, because decoders then served both halves of the table. It finished 10 s before the others.
Serving the most advanced joiner first would restore one slot of redundancy about 100 s sooner at no cost in total time. That is not built.
