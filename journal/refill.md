# Refill

**Problem.** An array has less redundancy until a joiner is full. A joiner that pulls ten shards per sector moves ten times its size through one link and one thread.
The targets were 0.8 GB/s per joiner on one machine, and 2.3 times the link's floor on 13 machines. [performance-0.3.0.md](performance-0.3.0.md) has later figures.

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

## What limited it then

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

## A third attempt

**The rate has nearly doubled, and 0.8 GB/s is met in 2 of 6 runs.** Old (`a7b8da4`) and new (`98041ca`) alternately, three clusters each, with 3.14 GB per member, no pacing and no
client load. The 32-vCPU VM also ran builds and tests, so the cluster had a raised scheduling priority. Time is from SIGKILL to 13 voters.

| | before | after |
|---|---|---|
| 1 joiner, GB/s | 0.42, 0.27; 0.28, 0.26; 0.37, 0.33 | 0.77, 0.78; 0.83, 0.81; 0.79, 0.73 |
| CPU of the decoders per sector | 9.0 to 10.2 us | 6.3 to 7.2 us |
| 3 joiners | 11.0, 15.2, 10.9 s | 5.9, 5.7, 6.8 s: 1.46, 1.47 and 1.65 times one |

The old decoders waited for a CPU for 8 to 40% of the time in these runs. Undisturbed, they reach 0.41 to 0.43 GB/s, which is the fair baseline.
On another VM of the same type that ran nothing else, a prototype with these changes reached only 0.47 to 0.58 GB/s, against 0.37 to 0.41 before, with 1.34 GB per member.
The final code was not run there, and nothing explains the difference yet.

Update p99 at 20,000 updates/s, with 8 homes of 0.34 GB per member, of which one refills. Each figure is the worst second of the refill against the median second before it, in ms.
The cluster had no raised priority, and a healthy figure above 2 ms shows other work on the VM.

| | refill rate, GB/s | p99 |
|---|---|---|
| 1 joiner, default pacing | 0.11 each | 2.0 against 1.4; 4.3 against 2.9; 3.3 against 1.7 |
| 3 joiners, default pacing | 0.11 each | 2.6 against 1.6; 14.7 against 7.5; 8.0 against 2.5 |
| 1 joiner, no pacing | 0.57, 0.24, 0.59 | 1.7 against 1.5; 29 against 17; 2.3 against 1.8 |
| 3 joiners, no pacing | 0.39, 0.19, 0.35 | 2.2 against 1.3; 27 against 18; 21 against 9.5 |

An unpaced refill of this size takes less than a second, which dilutes its p99. No run shows 0.8 GB/s and the p99 together: eight homes of 3 GB per member need 330 GB.

Normal traffic on 1 million sectors, three runs each on the same busy VM, shows no change beyond its noise:

| | before | after |
|---|---|---|
| Peak writes, thousands/s | 256, 262, 251 | 285, 244, 233 |
| Random reads, thousands/s | 250, 239, 204 | 244, 242, 230 |
| Idle cores | 0.038, 0.043, 0.049 | 0.045, 0.045, 0.051 |
| Mean resident memory of an enclave at rest | 165.5 to 165.6 MB | 165.7 MB |
| Cores for 20,000 writes/s | 4.0, 4.1, 4.2 | 6.0, 6.7, 6.5 |

The last row looked like a regression, but both builds have both levels. Three more new clusters each took 6.3, 5.1 and 5.8 cores before, and 4.0, 6.5 and 5.6 after.
Five alternating runs on two standing clusters took 3.8 to 4.0 cores with either build.

### The changes by themselves

Most were switched at run time in one cluster of 0.67 GB per member, in rotation, 3 to 5 times. "Shared" is a VM that also ran builds, where equal settings differ by 7%,
so a smaller gain there is not proven. "Idle" is the VM that ran nothing else, with 1.34 GB. CPU time is of all decoders, per sector. Only figures in one row are comparable.

| change | without | with | kept |
|---|---|---|---|
| Items and sector lists at a fixed width, not varints | shared: 10.0, 10.2, 10.6 us | 9.0, 9.2, 9.6 us | yes |
| A decoder prefetches the next sector's ten shards | shared: 0.41 to 0.59 GB/s. Idle: no difference | 0.62 to 0.69 GB/s | yes |
| Sources are the voters that owe the fewest answers | idle: 0.46, 0.42, 0.43 GB/s | 0.53, 0.47, 0.51 GB/s | yes |
| Poll above 500 MB/s of traffic | shared: 0.58 to 0.69 GB/s. Idle: 0.48, 0.44, 0.49 | 0.69 to 0.73. Idle: 0.53, 0.47, 0.51 | yes |
| Ranges of 256 sectors, not 128 | shared: 0.59 to 0.65 GB/s. Idle: no difference | 0.62 to 0.69 GB/s | yes |
| Ranges of 512 | | no better than 256 on either | no |
| Leave the wipe of a freed buffer to the enclave's allocator | shared: 7.2, 7.4, 8.0, 7.5 us | 7.0, 7.0, 7.2, 7.1 us | yes |
| AEGIS-128X4 for tags, with 512-bit AES | a loop over 432 bytes: 72 ns | 50 ns | yes |
| A nonce that is one load, not stored in pieces | the same loop, computing tags: 89 ns | 68 ns | yes |
| Reuse the stripe's buffer | | within the noise; it takes an allocation and two passes off each sector | yes |
| Encrypt a reply's shards from where they are, into a buffer that is not wiped | | not timed alone; it takes a copy and a wipe off each message | yes |
| Prefetch cells for reading, not for writing | | not timed alone | yes |
| Read a large frame into its own buffer, which the message keeps | idle: 0.53, 0.49, 0.53 GB/s | 0.53, 0.47, 0.51 GB/s. Shared: no difference | no |
| The same into memory that is not zeroed first | shared: 7.0 to 7.2 us | 7.1 to 7.3 us | no |
| Hold a fetch until a reply to that peer carries it | idle: 0.53, 0.47, 0.51 GB/s | 0.50, 0.47, 0.47 GB/s | no |
| Reno instead of BBR, which paces with timers | idle: 0.53, 0.47, 0.51 GB/s | 0.47, 0.42, 0.50 GB/s | no |
| Polling without a yield | idle: 0.53, 0.47, 0.51 GB/s | 0.49, 0.45, 0.51 GB/s | no |
| A fixed window of 24, 48 or 72 ranges | | no better than the adaptive one | no |
| AEGIS-256X4 instead of AES-GCM for sessions | shared, 1.34 GB: 0.67 to 0.78 GB/s, median 0.70; three joiners 0.46 to 0.50 | 0.71 to 0.76, median 0.73; three joiners 0.49 to 0.56 | no: too little to leave Noise's cipher |

Small arrays keep ranges of 128 sectors. After a machine fails, 195 joiners start at once, and their smallest windows together already hold 0.2 GB.

**Why the decoders were 80% busy.** Each range needs 10 of the 12 voters, so with fixed sources the slowest vCPU set everyone's rate. They also slept between
messages, and each wakeup cost the sender an interrupt, which is expensive in a VM. The time from SIGKILL to the first request is only 0.06 to 0.09 s.

**Wrong guesses.**

- That copies were the cost of receiving. Without the copy, the next pass over the bytes took the cache misses instead.
- That the kernel's time was per message. With four times the range it kept its share: it is per 64 KB packet and per byte.
- That CPU time saved on one VM is saved on another. The same build took 7 us per sector on one and 10 us on the other; the old code took 10 and 12.
- That Reed-Solomon needed one call per range. Once its inputs are prefetched it takes 0.15 us.

### What limits it now

On the shared VM, at 0.70 GB/s:

| per decoded sector | us |
|---|--:|
| Kernel: loopback TCP for 4.4 KB | 2.2 |
| Ten tag checks, with the table's cache misses | 1.2 |
| Session encryption and decryption | 1.0 |
| Decoding, the checksum, and the inputs' cache misses | 0.9 |
| Copies and wipes | 0.6 |
| Polling | 0.4 |
| The rest | 0.8 |

Two options were not built. A thread for a member's system calls needs more CPUs: a local cluster gives its homes 14, and the 13 members already fill them.
A joiner that decodes a share would have to stop sharing those ranges with other joiners, and it is itself 55% busy without polling.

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

## Under the repair budget

`scripts/benchmark-refill 5000000`, with 2.24 GB per member, on an otherwise idle 32-vCPU VM of an older type, one run. **0.8 GB/s is missed**, as it was on the idle VM of the third attempt.

| joiners | idle, GB/s | at 20,000 updates/s, GB/s | median and worst second's p99, ms | the same while healthy |
|---|---|---|---|---|
| 1 | 0.54 | 0.52 | 2.6, 4.7 | 2.3, 2.4 |
| 3 | 0.49 | 0.38 | 3.2, 11.1 | 2.3, 2.7 |

[repair-budget.md](repair-budget.md#one-large-array) has the figures for 13 machines.

## With shared enclaves

**2 GB/s and full redundancy in 2 s are missed.** One run with 1 million sectors on 26 enclaves, on a VM that was busy with other work, took 3.2 s after 3 members of every array were killed.
In its profile the tags took 5% of the enclaves' samples, session encryption 6%, copies and wipes 7%, and the members' decoding about 4%. The rest is spread over the kernel, polling and the transport.
No change inside the member can halve that, so none was tried. Each sector must cross the network nine times whatever decodes it.

## Runs, and the roofline per sector

**Both targets are still missed.** The roofline for three joiners, from the speed of each part by itself on Zen 5:

| per decoded sector | bytes | us |
|---|--:|--:|
| Nine shards to the decoder and three to the joiners, over loopback: two copies and a zeroed page | 5,600 | 1.3 |
| Encrypting and decrypting them | 11,100 | 0.5 to 1.0 |
| Ten tags checked and three computed | 5,500 | 0.65 |
| Reading the tables, and backing and writing three | 6,900 | 0.5 |
| The code and the checksum | 4,160 | 0.3 |
| One copy and one wipe at each end | 22,000 | 0.4 |
| **sum** | | **3.7 to 4.2** |

These are estimates. 3 million sectors so need at least 11 core-seconds, and 2 GB/s needs 14 cores or more for one joiner. One array has 12 decoders of one thread each, and its joiner's thread took 0.46 us per sector, which allows 0.94 GB/s.
So that target needs several threads inside one member, which was not built.

A Zen 5 VM that was busy with builds, 12 CPUs, 24 homes of 46,875 sectors, 3 enclaves of each array killed, no load, one run per row. Each row adds to the one before.

| | full redundancy, s | survivors' CPU time per sector, us | kept |
|---|--:|--:|---|
| before | 1.51 | 11.0 | |
| No polling above 500 MB/s | 1.43 | 8.9 | for a lane with several members |
| Reno instead of BBR | 1.38 | 8.5 | no: on an idle VM under load, 4.98 and 4.78 s against 4.97 s |
| 96 open ranges in 8 arrays, and 4 MB socket buffers | 1.25 | 8.6 | no: it raises the p99 |
| Instead of those buffers, ranges of 256 sectors and a timer budget of 200 us | 1.22 | 8.7 | no |

**Wrong guess: that the lanes waited for the budget.** A fifth of the "12 us" was polling, but without it the lanes were still 70 to 80% busy. Of the last row's 8.7 us, the decoder's own bookkeeping had about 1.4: a resolution, a list of shards, a plan lookup and a header vote for each sector.
The decoder now takes **runs** of up to 8 sectors on which all answers agree, in one kernel call. It still verifies each checksum, and any disagreement, spare or failed checksum ends the run. On Zen 3, `decode_run` then had 0.6% of the lanes' samples. It was not timed by itself.
The largest part on that CPU was [the sessions' cipher](session-cipher.md).

Not built:

| option | why not |
|---|---|
| A message for a range without items | The items and headers are a tenth of the bytes, and release 0.3.0 needs the present form anyway |
| Partial sums along a chain of sources | The same bytes for one joiner and three times as many for three, and nobody could verify the checksum |
| Decrypting into the buffer that the message keeps | It saves one wipe of cached memory, about 3%, unless the buffer is left uninitialized |

## The trade-off at the CPU limit

**Both targets are still missed, and no setting reaches them.** Idle VMs with 32 Zen 3 vCPUs, 3 million sectors, and so 1.3 GB per enclave. One run per value. Rates are per joiner, from the kill to the last vote.

| | 1 killed, GB/s | 3 killed, GB/s |
|---|---|---|
| One member per enclave: idle | 0.63, 0.68, 0.63 | 0.47, 0.47 |
| at 20,000 updates/s | 0.53 | 0.40 |
| idle, with 192 and 96 open ranges | 0.67 | 0.51 |
| 64 members on 2 lanes: idle | 0.51 | 0.43 |
| idle, 96 ranges in 8 arrays | 0.59 | 0.51 |
| idle, 4 lanes, 192 ranges of 256 sectors in 16 arrays | 0.66 | 0.44 |

| 3 of 13 killed under load, 64 members | full redundancy, s | p99, ms | slowest call, ms |
|---|---|---|---|
| **24 ranges** | 3.70, 3.78, 3.60 | 6.0, 6.5, 5.4 | 13, 28, 13 |
| ranges of 256 sectors, the same bytes | 4.59, 3.88 | 6.8, 5.4 | 23, 14 |
| twice the bytes | 3.52, 3.35 | 7.7, 7.5 | 32, 20 |
| four times the bytes, in 8 arrays | 2.95 | 7.8 | 25 |

A larger budget buys at most 0.8 s with the tail, so it stays. Even idle and with four times the budget, the refill takes 2.6 s.

On 12 CPUs, with 24 homes and three joiners, a sector costs the survivors 12.7 to 13.6 us, and the joiners together 3.3 to 3.4. So 2 s need 24 cores beside the load, and 2 GB/s over 50.

| share of the lanes' samples, with ranges of 256 | % |
|---|--:|
| Kernel. Over half of it is `sendto`; copies and zeroed pages are about a quarter | 42 |
| Copies and wipes | 15 |
| Tags and the sessions' cipher | 14 |
| The member | 12 |
| The code and the checksum | 5 |
| Transport, lane, allocator and the rest | 12 |

| throwaway change | survivors, us per sector | kept |
|---|---|---|
| none | 13.6, 12.7 | |
| No wipe of the stack, to see its cost | 13.0, 12.9 | no |
| Decode steps of 128 sectors, and a timer budget of 200 us | 12.3, 13.0 | no |
| Ranges of 256 sectors | 11.3, 10.9 | no: the table above shows no gain in time, and release 0.3.0 numbers the ranges otherwise |
| Ranges of 512, with twice the budget | 11.5, 11.2 | no |

Page faults and their TLB flushes were about a fifth of a joiner's samples. A store reads a cell's counter and header before it writes them, so each of their pages faulted twice. The threads that back the table now back those too.
That was not timed by itself, and the rate of one large array did not change.

The remaining levers are one copy and one wipe less per shard (at most 7%), a stream per range set instead of a request per range (the 14% of the longer ranges), and several threads in one member. Together they do not halve the cost. Only more CPUs do, which separate machines have.
