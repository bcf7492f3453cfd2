# One refill window per host

**Problem.** On 13 machines, full redundancy came 21 to 24 s after the enclaves of three were killed, and 39 s with a round trip of 10 ms. The survivors were 60% idle.
[The repair budget](repair-budget.md) gave a host 24 open ranges, and a range takes two round trips, the second to the slowest of nine sources. On those machines that is 12 to 20 ms without any queue.
Below the budget each joiner had a window that started at 2. A home has 367 ranges, so at the link's rate its whole refill lasts two or three windows, and a window of its own can never open.

## Where the window belongs

| option | why not |
|---|---|
| In each joiner, with a larger budget | It starts again for each array, and takes the previous array's queue for the path |
| In a lane | Exact timing, but dedicated enclaves share no lane, and two lanes share one link |
| In the decoders | They see the true latency and all hosts' requests, but not the joiner's link, and old decoders would have none |
| **In the host** | Chosen. It already orders the arrays and polls the joiners every 4 ms |

Only the last was built. A joiner reports each range's arrival time and latency in its status. The host feeds them to one [flow window](flow-control.md) of at most 512 ranges, and divides that:

- Four arrays of a shared enclave, or two dedicated ones, get equal parts, and alternate between the lanes. An array that is more urgent than all others, such as the cache array, gets half.
- An array is charged only for the ranges that it has left. The rest goes to the next arrays, so there is no gap between arrays, and many small ones fill the window together.
- A stalled joiner gets 2 ranges and is not charged, so arrays without a quorum hold no large buffers.
- A host with standbys gets only its share of the largest window, by its part of the arrays under repair, except while the cache array refills.

A joiner keeps a flow window of its own for a host that is dead or of an earlier release. An old joiner reports no samples, and gets the earlier 24 ranges. No message is new.

## Three joiners, one decode

A decoder sends each range to every joiner. A joiner whose request comes second so measures a latency that is too low, down to zero, and [that has stalled a window before](refill.md#a-second-attempt-at-08-gbs).
A floor of two round trips would not do: it is a third of the real latency on these machines.

The decoder now sends `RefillPending`, which every release knows, to the other joiners when it starts a range. They take no sample of that range, do not request it, and count it as open.
So only true latencies are measured, and a late joiner yields to one that is ahead, which was a rule of its own. The two notices replace the two repeated requests.

**Wrong guess: that the other hosts' windows do no harm.** When the leading host drained its queue, another one's stale window filled it again, and each took that for the path.
A host that receives ranges without samples now halves its window, so one leads. With one survivor at 300 Mbit/s, the time went from 7.0 to 6.6 s, and the p99 from 95 to 173 ms to 49 to 66 ms, after the first second. Those are single runs on a busy machine.

## Busy CPUs

**Wrong guess: that the delay alone would find the knee on loopback.** The first round falls into the joins, and queues for a CPU look like jitter. The window grew to 100 to 250 ranges, and the p99 doubled.
It is now also limited to what 3 GB/s hold during the lowest recent latency, less a range's CPU time, and that limit is at least the earlier 24.
The first version took the lowest latency ever. The machines' traces had samples of 0.4 to 2 ms, probably replies to a request of an earlier segment, so that minimum now rises with each sample.

**Wrong guess: that a smallest window of 4 is enough.** At 10 Mbit/s it left most decoders' links idle: 27 s against 19.5. It is 2 for each parallel array again, [unless ranges take over 0.5 s](bugs/slow-voter-decodes-its-full-share.md).

**Wrong guess: that a host's share could scale each range's cost.** The share changes as standbys start, and a window that had grown on few ranges then opened 512 at once.
Three dead hosts healed at 20 ms with a p99 of 780 and 930 ms. With the window in plain ranges it was 300 ms, and took 11 s; the fixed budget had 165 ms and 15 s.

## Results

13 machines with 3 cores, 3 million sectors, 20,000 updates/s and a round trip of 2 to 3 ms. One kill per row, in this order, before the limit for busy CPUs and the alternation of lanes. No call failed.

| window | half of the members, s | full redundancy, s | p99 before; median and worst second during, ms |
|---|--:|--:|---|
| 24, on other machines with more stolen CPU time | 12.4 | 21.3 | 93; 48, 167 |
| **adaptive** | 6.6 | 11.5 | 19; 10, 13 |
| 64 | 6.2 | 11.0 | 10; 10, 14 |
| 160 | 6.4 | 13.4 | 7; 15, 24 |
| 400 | 9.4 | 13.6 | 9; 13, 30 |
| **adaptive** | 5.8 | 9.8 | 9; 10, 13 |

**The target of 7 s is missed, and the window is no longer the cause.** From about 45 open ranges on, the rate stayed at 2,200 to 2,700 ranges/s, and only the latency grew.
Bare all-to-all traffic had 220 to 370 MB/s, so the links need 5.2 s, or 7.7 s for the slowest. The survivors were 60% busy, 0.9 cores of it for the refill, and with 3 CPUs an enclave has one lane. That the lane was saturated is inferred.
Later kills, with a read cache, took 12.5, 14.8 and 15.2 s, and 33.5 s beside one starved survivor. With 10 voters every range needs every survivor, and [the slowest sets the rate](bugs/slow-voter-decodes-its-full-share.md).
An enclave of 28 GB took 317 s, against a limit of about 140 s. The gain of alternating the lanes was not measured.

On 32 idle cores over loopback, full redundancy stayed at 4.2 to 4.3 s, and the worst second's p99 was 6.4 to 8.3 ms.

The delay line, with 13 hosts on 8 CPUs of a machine whose load average was 30 to 100. Three hosts' enclaves are killed, and each cell is one run. The runs at 20 ms were limited by those CPUs.

| case | before, s | after, s |
|---|---|---|
| 1 million sectors, 20 ms, the first version | 15.4 | 8.3 |
| 400,000 sectors in 8 dedicated homes, 20 ms | 9.1 | 4.4 |
| The same without delay | 2.3 | 2.4 |
| 400,000 sectors, one survivor at 300 Mbit/s, for which the link needs 6.2 s | 6.6, 6.6 | 6.6 |
| Every host at 400 Mbit/s | 5.6, 5.4 | 5.9, 6.2 |
| 16,384 sectors at 10 Mbit/s | 19.5 | 21.4 |
| The same with one host killed, and a queue of 400 ms | 19.4 | 16.1 |

**Costs.** On a link that the old budget already filled, the drains cost up to a tenth of the rate. Where a long path and saturated CPUs meet, the refill is up to three times as fast, and the p99 meanwhile two to five times as high.
A survivor's heap grew by up to 18 MB instead of 10; 512 ranges are about 40 MB. A lone home of an old release, or on a path with less than 2 ms of delay, gets fewer than its earlier 96 ranges.
