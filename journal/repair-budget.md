# One repair budget per host

The fixed counts below have since become [one congestion window](refill-window.md).

**Problem.** Killing 3 members of all 65 arrays at 20,000 updates/s took 22 s to repair, although the work is 30 to 50 core-seconds. Five rules paced it: a refill's duration, a minimum rate,
turns for restarts, a rate that the host derived from recent exits, and the joiner's delay window ([refill-pacing.md](refill-pacing.md)). All arrays finished together at the end, so the whole volume had no margin for the whole time.
A replacement machine sees no exits, and had no limit at all.

**Choice.** The host gives out open ranges, not a rate: 24 in all, to two arrays at a time, least redundancy first. A rate needs the machine's speed and the link's bandwidth, which nobody knows.
A number of open ranges runs as fast as the bottleneck allows, whichever it is, and bounds the queue in front of a commit. The other four rules are gone.
The delay window stays below the budget, because a joiner without a host has nothing else against [congestion collapse](bugs/refill-congestion-collapse.md). `--refill-seconds` stays as a fixed rate, off by default.

What serving arrays in turn needed:

- A limit is a lease of 3 s, because enclaves outlive their host.
- A joiner that cannot advance, such as one of an array without a quorum, must not hold the budget. After 1 s without a range it no longer counts.
- Decoders send each range to every joiner of the array, also to one that has asked for nothing. So one joiner per array needs budget, and hosts that order their arrays differently still share the decoding.
- Joiners on different hosts ask for the same range a moment apart. A decoder ignores a request that has crossed its reply. This was not timed alone.
- A joiner took earlier joiners for voters and chose them as decoders, which cost a 400 ms timeout. That is little in a paced refill, and four times an array's whole turn now. It asks its peers for their role, and repeats such a request at once.

**Not built.** A controller in the host that adapts the budget to the latency. Several hosts would each measure a base latency that includes the others' queues, and the windows already show that ratchet.
A lower scheduling priority for refill: a member has one thread, which also answers reads.

## One machine

32 vCPUs, nothing else running, 3 million sectors, 20,000 updates/s, no CPU affinity, one run per row. The healthy p99 was 3 to 5 ms on that machine, so the target of 5 ms during the fault was out of reach.
`bench` asks for the status about once a second, so the times are up to 1 s too long. No run had an error.

| arrays at a time x open ranges each | full redundancy, s | p99 by second from the kill, ms |
|---|---|---|
| before | 21.8 | 80, then 4 to 10 for 20 s |
| 1 x 24 | 7.2 | 36, 15, 11, 14, 9, 10, 11 |
| 1 x 48 | over 7 | 55, 20, 22, 11, 12, 11, 12 |
| **2 x 12** | 5.4 | 29, 23, 17, 11, 8, 7 |
| 2 x 12, four processes started at a time | 5.9 | 28, 88, 13, 11, 10, 12 |
| 2 x 24 | 5.3 | 49, 38, 29, 27, 16 |
| 4 x 4 | 5.3 | 56, 38, 39, 22, 17, 12 |
| 4 x 8 | 4.3 | 58, 34, 33, 22, 12 |
| 64 x 24, which is no budget | 4.5 | 229, 49, 53, 56 |

One array at a time leaves the machine idle while a window opens and closes. More than two buys a second at twice the p99.

These rows had a stall timeout of 50 ms. The final code took 6.2 s without an error on a machine with a load average of 43.
At a load of 60 to 80 it took over 8 s, and 2,026 updates failed; their kind was not recorded.

## 13 machines

4 cores each, the same volume and load, all enclaves of 3 machines killed, four times in one run, with the stall timeout of 50 ms. The healthy p99 was 12 to 20 ms.
Each survivor sends about 1.7 GB, and its link carried at most 180 MB/s for more than a second, so the floor is about 9.5 s.

| open ranges per host | full redundancy, s | half of the arrays, s | p99 of the first two seconds, ms | p99 afterwards, ms | errors |
|---|---|---|---|---|---|
| **24** | 15.2 | 8.3 | 311, 512 | 25 to 44 | 0 |
| 48 | 12.1 | 5.9 | 90, 59 | 25 to 59 | 0 |
| 96 | 12.7 | 6.6 | 279, 360 | 26 to 93 | 0 |
| 24 | over 23 | 17 | 266, 643 | timeouts for 20 s | 22,488 |

With 24, the time is 1.6 times the floor and the p99 during the refill is within three times the healthy one. **The first two seconds miss that target**, and their cause was not isolated.
They hold 2,300 handshakes and 65 seals, and the nodes counted many TCP timeouts. One large array also gets only 24 ranges, which these rows put at about 80% of the link's best rate.

**Wrong guess: that 50 ms without a range means a stalled array.** In the last row the survivors sent a third as much as before, and one of them had lost at least twice the CPU time of any other to its hypervisor.
With 10 voters every range needs that machine, so every refill looked stalled and the hosts admitted more. The first array finished after 7 s instead of 1, and the failures, about as many as the cold reads, declined as arrays finished.
The timeout is now 1 s, and a joiner that is not in the record takes no turn. That explanation fits the figures, but the run was not repeated with the fix.

## Waits after a pause

Three members resume after 1 to 1.6 s while three others die, so every read and commit needs the three that are behind. `tests/simulator/fault_latency.rs` runs that in virtual time, with both codes and three loads.
Each row is its longest call with one change undone.

| undone | longest call, ms | cause |
|---|--:|---|
| nothing | 21 | The writer's 20 ms to fill a gap of few entries |
| No random delay before a long catch-up | 300 | It waited up to 1 s, whoever needed the member. Here the next row's timer caps it |
| A pending start moves earlier | 300 | The timer was set while entries might still be in the writer's queue, and stayed after the writer had given them up |
| A member keeps a read until it has caught up | 80 | The signer's retries back off |
| That, and a resumed member's late acknowledgments are no round-trip samples | 636 | Each sample was capped at four times the average, but hundreds of them compound. The read's retry then took over half a second |
| The first request goes to every peer | 42 | It went to six or eight, some of them dead |
| A gap above 512 entries does not wait for the writer | 20, from 0.5 to 10 at that load | No tail holds it |
| Later requests prefer the last suppliers | 21 | No gain here. It matters only if a peer reported the missing entries and then died |

Before, a join's seal ended these waits, and the restart turns delayed that join by up to 3 s. The original 4.8 s was not reproduced, so the list may be incomplete.
In the same test, three paused members and a rolling restart each cost at most 11 ms.

**With real processes the target of 50 ms is missed.** On the quiet machine, with the first half of these changes, the longest call took 478 ms and no update finished for 190 ms. A pause alone had a longest call of 23 ms.
The final code ran only at a load average of 45: 43 ms for the pause, and 1.1 s for the pause and the kill, with every sector verified. Its worst seconds came last, around full redundancy, and other work on the machine may explain them.
The likely cause: the writer stops sending after 500 ms, so each resumed cache member must decode about 10,000 writes from its peers, 150 per round trip, before any commit can count it. That is work, not a timer, and it coincides with 195 process starts.
Requesting the next part before decoding the last would save part of it, and was not built.

**Priority inside a member** needed no new mechanism. The transport already alternates between the signer's connections and one read of at most 128 KiB from a peer.
That read could hold many requests, each for a whole range. The budget now bounds their number.

## Starting 845 enclaves

`up` took 6.0 and 6.3 s with the supervisor's one starter thread, 3.6 s with four threads, and 3.6 s with eight. Founders now start four at a time. Joiners still start one at a time, which gave the lower p99 above.

The earlier 1.4 s is not back. The host now forks, because a new session and the OOM score must be set before the exec. Its 845 forks took 3.5 s of system time on a loaded machine, and more than four threads do not help.
`posix_spawn` cannot set the score, and the host cannot write it afterwards without a race, because the enclave makes itself non-dumpable.

## Tracing the kill on 13 machines

A temporary patch logged each update, commit and read of the signer, with the slot that answered last, and read its settings from a file at run time.
The network drifted: the healthy p99 was 10 to 69 ms within one hour. Only large differences mean anything.

With 10 voters, every commit and cold read waits for the slowest survivor. In the first second one machine was last in nearly every round, with 20 to 40 ms for reads and commits alike.
The survivors used 2.9 to 3.5 of their 4 cores then, against 2.2 later in the refill and 1.1 before it. The extra work was redials and 195 joins, most of whose joiners only waited afterwards.
No TCP timeout was counted on the two machines sampled, so that earlier suspect is cleared. The rest of that second was [the seals](join-seal.md).

| one kill each, in this order | p99 of the first two seconds, ms | later seconds, ms | full redundancy, s |
|---|---|---|---|
| before | 107, 184 | 22 to 38 | 15.8 |
| [No early redial after a refusal](latency-during-faults.md#one-machine-traced) | 112, 48 | 22 to 48 | 16.4 |
| That, and one array's joiners start per 100 ms | 53, 49 | 32 to 48 | 16.1 |

**Kept: starts run just ahead of the budget.** Four arrays may have a joiner on a host, and beyond that one more starts per 100 ms. Starting only as refills end would block erasure for the whole repair, and hide an urgent array from the budget.

With the changes to the seal, three kills had a worst second of 86, 65 and 104 ms, and full redundancy after 16.4, 15.8 and 18.9 s. The seconds after the repair had 16 to 31 ms, so that is 2.3 to 4.5 times their median.

| tried and not kept | result |
|---|---|
| The cache array refills alone, with 24 ranges | It votes after 0.6 to 0.9 s instead of 1.1 s, but one survivor's delay once grew to 120 ms |
| The same with 6 ranges, four kills | First second 70 to 127 ms against 64 to 407 ms, but 10 arrays repaired in 4.8 s against 13 |
| 12 or 16 ranges per host | About 27 s with 12. The p99 did not fall |
| A window that allows only 5 ms of queue | 8 or 9 arrays against 13, and no clear gain |
| Joiners decode half of the ranges, or all, which spares the survivors | Later seconds 39 and 33 ms against 35 to 47 ms, but 16.8 s and over 19 s |
| A first window of 8 ranges instead of 2 | Within the noise |
| Reno instead of BBR on the relay's connection, 16 kills each | Within the noise |
| A time slice of 100 us for the relay and the cache member; also a lower weight for the homes | Within the noise |

Other faults, one run each, while the healthy p99 moved between 12 and 60 ms. No update failed.

| fault | worst second's p99, ms |
|---|---|
| 3 machines partitioned for 9 s, and healed | 60 |
| The same one way, for 7 s | 117 as it began, 112 as it healed |
| One machine with 50 ms of delay and 5% loss | 36, and mostly 12 to 19 |
| 3 machines paused for 8 s | 260 when they resumed. Not explained; 195 members reconnect and catch up at once, outside the budget |

## Standbys

When 3 machines stay silent, their slots fill on the 10 others, which [multiplied the budget](bugs/standbys-multiplied-the-repair-budget.md).

| | p99 by second while they fill, ms | errors | time to heal, s |
|---|---|---|---|
| A whole budget on each host | timeouts for 3 s, then 150 to 730 | 12,574 | 20 for the homes |
| Each host takes its fraction | 713 at the start, then 73 to 199 | 0 | 24 |
| That, and one range per home while the cache array heals; two runs | 213 and 193 at the start, then 50 to 140 | 0 | over 30 |
| The fraction, and a candidate that need not follow the log | up to 187, median 99 | 0 | 16.6 |

**Wrong guess.** The cache array healed last, and I took that for too small a share. Its candidates could not decode new writes as fast as they came, so starving the homes only delayed those. That rule is gone.
Starting standbys at the host's fraction of the rate came after the last row, and is not measured by itself. The p99 stays near ten times the healthy one: the survivors now also start the processes, fault their tables in, and receive the ranges.

## One large array

13 machines, one home of 2.0 GB per member, 20,000 updates/s, one machine's enclaves killed, one run per row in this order.

| open ranges | full redundancy, s | GB/s | p99 by second during the refill, ms | before and after, ms |
|---|---|---|---|---|
| 24 | 21.4 | 0.09 | 12 to 20 | 12 to 21 |
| 96 | 8.6 | 0.23 | 38, 32, then 21 to 24 | 14 to 20 |
| 48 | 13.1 | 0.15 | 19 to 23 | 13 to 17 |
| 24 | 25.1 | 0.08 | 15 to 21 | 12 to 15 |

The all-to-all floor of [earlier machines](refill.md#on-13-machines) is about 0.24 GB/s; it was not measured on these. With 12 voters no quorum needs the slowest machine, so a deeper queue costs little, and 24 ranges are too few for the round trip.
So a home that refills alone with that margin now gets 96. The rule itself was not run on separate machines, only the number.
