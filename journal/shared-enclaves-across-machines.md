# Shared enclaves and the background load across machines

**The question, which one machine cannot answer.** Release 0.3.0 sent cold reads through a relay, which paced and merged their packets. The relay is gone, and the signer now loads 12 GB over the same links as its commits. Loopback has no link to fill, and no machine that is slower than another.
Does the main job still hold on 13 separate machines: without errors, near the bare messages' p99, and with a load that yields? The answer must come while the protocol can still change.

The smallest setup that has one member of each array per machine is 13 storage machines and a signer.

## Measurements

`98db4fb2` with defaults, 3 million sectors, 20,000 updates/s. 13 storage VMs with 3 vCPUs and a signer with 8, joined by user-space tunnels with an idle round trip of 2 ms and a 60,000-byte MTU. The runs are in their order. No call failed, and no answer was wrong.

| run | seconds | p50, ms | p99, ms | packets sent per s | attach, ms |
|---|--:|--:|--:|--:|--:|
| default, just after the fill | 60 | 12.3 | 157 | 27,000 | 148 |
| bare messages | 15 | 5.5 | 68 | | |
| default | 40 | 10.2 | 39 | 33,500 | 94 |
| bare messages | 8 | 2.9 | 36 | | |
| a read cache, and no background load | 20 | 12.3 | 44 | 31,300 | 72 |
| Valkey | 20 | 13.0 | 54 | 18,900 | |
| default | 40 | 10.1 | 44 | 33,200 | 71 |
| bare messages | 8 | 2.2 | 46 | | |
| a read cache | 20 | 17.3 | 46 | 24,300 | 73 |
| Valkey | 20 | 23.2 | 76 | 13,700 | |
| default | 25 | 12.1 | 83 | 31,400 | 67 |
| default | 30 | 15.9 | 146 | 23,900 | 206 |
| default at 100 updates/s | 25 | 3.9 | 18 | 4,500 | 86 |
| bare messages | 6 | 10.9 | 51 | | |
| 10,000 sectors, all in memory | 12 | 26.6 | 123 | 6,700 | 141 |
| bare messages, 2,500 rounds/s of 5,000 bytes | 6 | 13.3 | 45 | | |
| the same 10,000 sectors, without polling | 12 | 14.6 | 57 | 8,200 | 133 |
| bare messages | 6 | 7.7 | 51 | | |
| default; every enclave of 3 machines killed | 40 | 12.4 | 128 | 28,900 | 64 |

After the kill, all members voted again within about 13 s. Its seconds had a p99 of 32 to 66 ms, and the run's worst ones came long after it. Its history of 800,340 operations has no violation.

**The network's own p99 was 36 to 68 ms, so these latencies rank nothing finely.** In the two alternating rounds the p99 was 0.72 and 0.58 of Valkey's, and about that of the bare messages. Two results do not depend on that noise:

1. **The background load starves on a network with jitter.** It moved 20 to 25 MB/s, at 100 updates/s as well as at 20,000, so it would take about 10 minutes. The fill had written 12 GB over the same links in under 50 s. Its window takes the jitter for a queue of its own making.
2. **Cold reads triple the packets.** Commits need about 7,000 per second. Release 0.3.0 sent 9,000 to 12,000 in all, and this one up to 33,500, beside tunnels that took 1.2 of the signer's cores. Its p50 was 4.4 to 6.7 ms on other machines, against 10 to 16 here.

## The window under jitter

The window shrank whenever a batch took twice the lowest latency ever seen. With jitter, that minimum is an outlier, and most batches exceed it however few are in flight.
The window now also knows the upper quartile of the latencies at its smallest size, which it cannot have caused, and takes nothing below that for a queue. The estimate expires after 512 windows, so a calmer path is noticed.

A model path has a round trip of 2 ms, exponential jitter, and a link of 55 sectors per ms (225 MB/s). Its first row reproduces the machines' 22 MB/s.

| mean jitter, ms | sectors per ms before | after | the link's mean queue after, ms |
|--:|--:|--:|--:|
| 4 | 5.4 | 45.8 | 2.4 |
| 10 | 2.7 | 49.8 | 8.5 |
| 30 | 1.0 | 47.8 | 20.1 |

Adding the interquartile range to the limit gave 52 sectors per ms, for two to three times the queue. Taking the median as the new minimum would have doubled the delay on a slow link, which has no jitter.

The cold reads' packets are not paced. Each home thread has its own sessions and sees a few hundred reads per second, so merging them would add milliseconds to each. They end with the load.

**The next question.** The model has no real jitter, and a faster load may delay the commits. Does the load now finish on the same 13 machines, and what does it cost the p99?

`33c294e1`, on 14 new VMs of the same sizes. No call failed, and no answer was wrong.

| run | seconds | the load took, s | p50, ms | p99, ms | each second's p99 after the load, ms |
|---|--:|--:|--:|--:|---|
| bare messages | 8 | | 10.8 | 120 | |
| default, just after the fill | 81 | 60 to 70 | 20.2 | 200 | 9 to 19 |
| bare messages | 8 | | 4.7 | 128 | |
| a read cache | 20 | | 11.0 | 137 | |
| default | 61 | 40 to 50 | 11.2 | 46 | 6 to 21 |
| bare messages | 8 | | 4.5 | 137 | |

The load now moves 200 to 300 MB/s. This network's own p99 was three times the first one's, so the load's cost cannot be separated from it. The seconds during the second load had 2 to 5 times the p99 of those after it, and those have no cold reads either.

## The questions of a third run

1. Cold reads now share a round per round trip, and the commit path has changed. What is the main job's p99 on 13 machines beside Valkey and the bare messages, and while 3 machines are cut off, upgraded or destroyed? This needs the same 13 machines and a signer.
2. How close to the network's floor does an enclave of 28 GB refill under load, with two more restarts meanwhile? Thirteen such enclaves need 370 GB, three times one machine's memory. The smallest setup is 13 machines with 32 GiB. Six signers fill a volume each, because one would take half an hour.

Both ran at the same time on separate VMs, with `4958b209`. The hypervisor withheld 5 to 6% of the median machine's CPU time, and up to 31%. No call failed, and no answer was wrong.

### The main job

Defaults, 3 million sectors and 20,000 updates/s, on 13 storage VMs with 4 vCPUs and a signer with 8. Each round has the four runs in turn, and a cell has one value per round.

| run | seconds | p50, ms | p99, ms | the median second's p99 in the last half, ms | attach to first commit, ms |
|---|--:|---|---|---|---|
| default: the signer loads the volume | 60 | 8.3, 6.4, 5.7 | 72, 26, 27 | 22, 15, 17 | 67, 82, 72 |
| bare messages | 10 | 18.1, 2.7, 2.3 | 376, 89, 100 | | |
| `--read-cache-sectors 49152` | 25 | 14.1, 6.0, 8.7 | 126, 115, 98 | 31, 25, 19 | 185, 58, 60 |
| Valkey | 25 | 15.6, 12.6, 8.8 | 48, 48, 29 | 33, 36, 23 | |

The bare messages' p99 exceeded Valkey's and the default's, so **the p99s rank nothing**, and half of Valkey's is not shown. The default's p50 was 0.51 to 0.65 of Valkey's in every round.
The first 15 s of most ramvault runs had a stall of about 100 ms every 2 s, and the bare messages' worst seconds were as slow. That is not traced. The signer still sent 22,000 to 28,000 packets/s.

| fault, one run each | the median second's p99 before; during, ms | the worst second's p99 before; during, ms | recovery |
|---|---|---|---|
| 3 machines cut off for 19 s | 27; 27 | 50; 61 | healthy at the run's end |
| `upgrade` replaces 845 members | 61; 24 | 189; 94 | 65 s |
| 3 machines destroyed | 16; 20 | 173; 193 | full redundancy within 54 s, with the grace period of 30 s |

The bare messages had a p99 of 53 and 78 ms before the first two. The three runs share a history of 8.1 million operations with no violation, and every sector was verified after the last.

### The rebuild of 28 GB

13 storage VMs with 8 vCPUs and 32 GiB hold six volumes of `--arrays 16 --sectors 10000000 --spare-limit 19532 --standbys 0`. Each home enclave has 96 members and 28.4 GB resident.
One signer runs 20,000 updates/s, and the other five 500 each. The enclaves of three machines are killed at seconds 0, 15 and 30.

| measure | result |
|---|---|
| `network-floor download`, one machine from 12 | 496 MB/s |
| The same on all 13 at once, before and after | 319 to 520 MB/s, median 450; 105 to 496, median 391 |
| The floor: the last joiner downloads its table from second 30 | 87 s. Each voter sends 1.2 tables, which takes 75 s |
| **Full redundancy** | **378 s, which is 4.3 times the floor. The target of 1.5 is missed** |
| Time in which some array could lose no further member | about 320 s |
| The median and the worst second's p99 | 27 ms before; 40 and 659 ms in the first 170 s; 14 and 94 ms afterwards |
| Verified from the members | all 60 million sectors |

Only 12 of the 96 homes finished in the first 170 s. A sample near the end of that time had both lanes of each joiner saturated in the kernel, while its table's memory grew. These VMs touched new memory at 375 to 2,332 MB/s.
The other 84 moved 120 MB/s per joiner, with its lanes under 45% busy. That fits the repair budget: 24 ranges are 1.4 MB, and would then take 12 ms each. Neither cause was profiled, and no larger budget was tried.
