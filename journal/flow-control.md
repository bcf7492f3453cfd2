# One flow control for bulk transfers

**Problem.** Refill, catch-up, the signer's load and scans each had a small window of their own. On 13 machines the load of 12.5 GB took 64 to over 110 s, at 40 to 430 MB/s, while the storage machines were 80% idle.
Earlier windows had collapsed [under jitter](shared-enclaves-across-machines.md#the-window-under-jitter), [on busy CPUs](kill-during-the-load.md) and [beside a starved machine](repair-budget.md#13-machines).

**Choice.** `FlowWindow` takes each reply's latency, and gives the amount that may be in flight. It has no timer and no unit.

| rule | reason |
|---|---|
| A round is half a window of requests that were sent since the last change, and counts by its median | With jitter the minimum is an outlier |
| The target is the unloaded latency, the base, plus twice the jitter, within 20 to 50% of the base, and at least 1 ms | A queue fills the link between late replies, and commits wait in it |
| Two rounds above the target start a drain: one round at half of the delivery rate times the base, which measures the base again | A minimum over time drifts up under the flow's own queue |
| The base is at most the lowest latency plus three times the jitter, and rises half as fast as it falls | Otherwise flows measure each other's queue, and raise their targets in turn |
| The lowest latency rises only after 64 late replies at the smallest window | A longer path looks like another flow's queue, but that flow drains meanwhile |
| The base is at most 1.4 times any round's median | The first round often meets an attach or a join |
| A latency that persists at the smallest window sets a floor for the target | [It is not the window's queue](#delays-that-are-no-queue) |
| The window doubles at first. Later its steps grow with time, and with the square root of its size | Any path fills soon, and shares converge |

## The model

`flow_window/tests.rs` has one FIFO link, a round trip, and exponential jitter of which a request takes the largest of ten. With *ordered* jitter a late reply also delays the later ones, as in a TCP stream.
A cell has the used fraction of the link and the mean queue in ms, over six seeds. The link has 5 Gbit/s unless noted.

| path | first design | final |
|---|---|---|
| 10 Mbit/s, 2 ms; one request takes 27 ms | 0.95; 11 | 0.95; 9.6 |
| 100 Mbit/s, 2 ms | 1.00; 3.6 | 0.83; 1.5 |
| 2 ms | 0.99; 0.7 | 0.95; 0.5 |
| 20 ms | 0.95; 3.7 | 0.94; 2.3 |
| 2 ms, jitter 4 ms | 0.88; 2.6 | 0.89; 3.4 |
| the same, ordered | 0.25; 1.9 | 0.68; 6.3 |
| the same, 13 flows | 1.00; 103 | 0.99; 10 |
| 10 ms, jitter 1 ms, 8 flows that start a second apart | 1.00; 183 | 0.98; 4.8 |
| 1,000 flows, whose smallest windows take 53 ms | 1.00; 687 | 1.00; 106 |
| 2 ms, ordered jitter 10 ms | 0.23; 9.6 | 0.36; 6.9 |
| 8% of the requests stall for 200 ms | 0.42; 0.6 | 0.33; 0.8 |

The first design fell to 85% of the rate times the base, and took four late rounds for a longer path. Its flows raised each other's base until the hard limit.

| tried | result |
|---|---|
| Jitter from successive samples, not from the previous round's median | Shorter queues with 13 flows, but 0.41 of the link instead of 0.84 under ordered jitter |
| One round above the target starts a drain | 0.19 instead of 0.41 under ordered jitter |
| A higher target for a small window | Fairer, but two to five times the queue at 100 Mbit/s |
| An immediate drain at 1.3 times the target, also if only during the doubling | 1,000 flows queued 340 ms instead of 140 |
| A fixed allowance of 25% | 0.30 instead of 0.72 under ordered jitter. Tying it to the jitter halved the queue on smooth paths for at most 0.05 of the link |
| No jitter sample in the first round after a drain | If every round was late, the estimate froze, and the window stayed at its minimum. A test now covers that |

**Weak cases.** Stalled requests occupy the window, and a drain waits for them. With 13 flows and 30 ms of jitter, the slowest flow gets 3% of its share. With 4 ms it gets 45%.

## Delays that are no queue

Retransmissions, heavy jitter and starved CPUs [held the window at its minimum](bugs/packet-loss-held-the-flow-window-at-its-minimum.md). A late round at the smallest window now raises a floor for the target, towards 1.5 times its highest latency.
One of its replies must be no slower than the base, because a standing queue delays all. Once the floor exceeds the base, such a round counts at any window. Drains lower the floor, and it is dropped when the jitter is below the lowest latency.
`max_queue_delay` counts from the base, and no longer from the lowest latency. The signer's is 250 ms instead of 100, which is above TCP's shortest retransmission timeout.

| model path; sectors/s of the worst and the median of 20 seeds | before | after |
|---|--:|--:|
| Ordered jitter of 20 ms from one source | 396; 749 | 14,974; 31,919 |
| 60% of the requests stall for 200 ms | 76; 768 | 53,657; 81,136 |
| 80% of them | 49; 112 | 67; 33,663 |
| 60% of them, ordered | 67; 271 | 105; 414 |
| Jitter of 150 ms | 52; 18,223 | 12,282; 34,442 |
| The same, ordered | 31; 176 | 161; 1,945 |

Twelve other paths, from 10 Mbit/s to 1,000 flows, kept their used fraction and their queue to the printed digit.

| tried | result |
|---|---|
| Every late round at the smallest window raises the floor | Flows adopt each other's queue: 119 ms instead of 59 with 13 flows at 100 Mbit/s |
| A rise weight of a third or a half, not a quarter | Flows that start at different times exceeded their test's bound on the queue |
| The floor rises only at the smallest window | 6,329 instead of 31,919 sectors/s under ordered jitter |
| The floor only falls in drains | After the loss had ended, a queue of 106 ms stayed for good at 5 Gbit/s |
| It is also limited by the jitter, but never dropped | Past loss doubled the queue on a path with moderate jitter. A test covers that |

On the delay line, with 30,000 sectors and an MTU of 1,500, the three signers ran at once on six CPUs, at a load average of about 180. Only the signer had the change.

| seconds | 0.4.0 | before | after |
|---|---|---|---|
| Load, 2 ms, 5% loss | 9.3, 8.2, 8.2 | 5.2, 15.7, 15.1 | 11.7, 5.2, 10.1 |
| Load, 2 ms, 3% loss | 5.6, 5.0, 7.1 | 15.1, 14.5, 3.0 | 4.8, 5.6, 2.6 |
| Load, 10 ms, jitter 40 ms | 19.5, over 25, 20.3 | over 25, three times | 6.6, 13.3, 6.8 |
| Load beside 12 busy loops and 2,000 calls/s | 3.9, 2.7 | over 20, 18.4 | 4.5, 6.5 |
| Scan, the same | 3.8, 3.0 | over 20, twice | 6.7, 7.3 |

**The cost.** During those scans the calls' median was 48 and 41 ms, against 32 and 24 before and 43 and 34 with 0.4.0. Beside scans at 100 and 200 Mbit/s without loss, their p99 was 105 and 85 ms, against 97 and 75 before, in one run each.
A slow link with heavy loss now fills its queue. In the model's worst seed, the queue in the 2 s after the loss averaged 192 ms at 10 Mbit/s and 370 ms at 100 Mbit/s, against 17 and 2. It was back at its usual length 3 s later.

**Still weak.** At 5% loss and on starved CPUs, 0.4.0 remains faster. If nearly every reply stalls, the delay looks like a standing queue, and the window stays small. The floor does not apply if the round trip exceeds the jitter.

## The signer's load and scans

Method: 13 hosts in network namespaces behind a delay line, 500,000 sectors in 64 homes, and verified updates from the attach on. All ran on six CPUs of a machine with a load average of 30 to 110, so **only large differences mean anything**.
A p99 is the median over half seconds.

**Wrong guess: that the window was the only limit.** The load began with the lines. Beside callers, one batch of 32 was read only while no caller read a line, and the homes followed them. That rule was [tuned on loopback](preload.md#a-scattered-hot-set).
At 10 ms it moved 8 MB/s, and 65,536 lines are 268 MB. It now holds only on a short path, where the signer's threads are the limit. So does the rule that a home is read only while no caller reads it.

| change | path | before | after |
|---|---|---|---|
| Lines and homes share the new window | 2 Gbit/s; 2 ms with jitter; 10 ms | 12; 7 MB/s | 157; 155 MB/s |
| Batches are paced beside callers. Otherwise they start and return together | 500 Mbit/s and 2 Gbit/s, four pairs | p99 26, 40, 52, 101 ms | 13, 23, 30, 35 ms, at the same rate |
| A bulk read omits members that answer half a round trip after the median | 2 Gbit/s, one host at 80 Mbit/s | 58, 64 MB/s | 119, 167 MB/s |
| | one host 50 ms away | 140 MB/s, of 186 received | 128 MB/s, of 142 received |
| Three together: no doubling beside callers, the limit of 1.4 on the base, and the allowance by jitter | 800 Mbit/s, 10 ms, five starts | worst p99 118 to 216 ms | 112 to 138 ms, and 68 to 200 without a load |

Batches of an eighth of the window instead of a quarter gained nothing. The commits' latency was not made a second signal: in the traces it rose and fell with the batches', and its own base has the same uncertainty.

All together, two runs of 7 s each, with every CPU busy. The links have 1 Gbit/s unless noted, of which about 100 MB/s are left for the load.

| path | updates/s | MB/s before | after | p99 before, ms | after |
|---|--:|---|---|---|---|
| 2 ms, jitter 0.5 ms | 2,000 | 13, 20 | 58, 72 | 41, 34 | 59, 38 |
| 10 ms | 2,000 | 4, 4 | 77, 69 | 44, 42 | 55, 68 |
| 20 ms | 2,000 | 0.1, 0.3 | 75, 80 | 70, 69 | 99, 95 |
| 2 ms, jitter 4 ms | 2,000 | 0.8, 0.5 | 87, 70 | 60, 58 | 77, 82 |
| one host 50 ms away | 2,000 | 5, 6 | 48, 64 | 60, 30 | 42, 35 |
| one host at 80 Mbit/s | 1,000 | 26, 26 | 54, 65 | 19, 23 | 34, 24 |
| 100 Mbit/s | 200 | 6.3, 6.2 | 5.8, 6.2 | 71, 69 | 33, 39 |
| 10 Mbit/s, 2 homes | 20 | 0.8, 0.9 | 0.9, 0.8 | 291, 356 | 156, 181 |
| no delay line | 4,000 | 212, 251 | 85, 98 | 23, 18 | 15, 16 |

The old load was mostly still at its lines, so its rates are those of a start. **The cost** is a p99 that is up to 1.8 times as high while the load runs. On CPUs that other programs saturate, the load now yields more, and is slower.
With the CPUs 80% busy and no delay line, it moved 223 and 450 MB/s against 189 and 321 before, at a p99 of 12 and 7.5 ms against 14 and 8.2.

## On 13 machines

3 million sectors, 20,000 updates/s, a round trip of 3 to 4 ms, and one run each. These runs precede the slower start and the allowance that follows the jitter.

| the allowed queue, of the base | load, MB/s | a typical second's p99, ms |
|---|--:|--:|
| no load | | 15 |
| **50%** | 160 | 25 |
| 100% | 250 | 42 |

**The target of 40 s is missed:** the load takes about 70 s, against 64 to over 110 before, although its rate is now steady. The limit of 21 s ignored that the signer also sends 184 MB/s of commits. A bare download beside such sends reached 409 MB/s, and raised bare messages from a p99 of 11 ms to 149 ms.
The latency grows with the rate long before the link is full, so the load's time and the p99 cannot both be met there. The p99 is the product's measure, so the allowance stays at 50%. What the signer's 38% of kernel time consists of was not profiled.
