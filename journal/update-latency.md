# An update's waits across a network

**Problem.** On 13 machines, an update's p99 was 3 to 5 times that of bare messages, and the target is twice. A tenth of the updates read their home first, so the p99 has two round trips, and the target leaves nothing for any other wait.
[The stages](where-the-time-goes.md#the-stages-of-an-update) showed three waits of the signer's own making. Each exists to save packets.

| wait | mean on 13 machines, ms | rule |
|---|--:|---|
| A read of a home, for the previous round | 2.1 | one round per round trip and home thread |
| A write, for an entry | 1.0 | an entry has half of the uncommitted writes |
| A read of a line, in the first 5 s, for one of four open requests | 1.8 | the four travel together |

## At 2 ms, a shorter wait gains nothing

Separate runs could not rank the options, because their medians followed the signer's stolen time. So one throwaway build changed its setting every 310 ms, for 45 s at 20,000 updates/s with a read cache.
Each setting had 18 to 20 slices. The stages are means of the fastest 90% of the cold updates, in ms. "Urgent" lets a write that follows a read start a smaller entry.

| entries; rounds per round trip | wait for a round | for an entry | the read | the commit | cold p50 | the median slice's p99 |
|---|--:|--:|--:|--:|--:|--:|
| **2; 1, the default** | 1.78 | 0.72 | 4.14 | 4.05 | 12.5 | 15.0 |
| 4; 1 | 2.04 | 0.31 | 4.86 | 4.62 | 13.6 | 16.7 |
| 2; 2 | 1.04 | 0.83 | 4.87 | 4.52 | 13.2 | 16.5 |
| 1.2; 1 | 1.61 | 1.13 | 3.77 | 3.74 | 12.2 | 14.7 |
| 2; 0.6 | 2.11 | 0.62 | 3.89 | 3.88 | 12.3 | 14.7 |
| 2, and 4 if urgent; 1 | 1.85 | 0.33 | 4.34 | 4.22 | 12.5 | 15.3 |
| 1.2, and 3.6 if urgent; 1 | 1.78 | 0.39 | 3.99 | 4.11 | 11.9 | 14.5 |

**Wrong guess:** that these waits are a loss. Twice the entries or rounds lengthen both round trips by 0.5 to 0.7 ms, probably in the signer's tunnel, which has one thread. The optimum is flat, and the default is within 5% of the best row. Urgent writes would need a flag from the volume to the writer, and were not kept.

## A longer path keeps the packet rate

The rules counted per round trip, so at 10 ms the signer sent a fifth of the packets and waited five times as long. It now sends one entry per millisecond and one round per 2 ms of the quorum's shortest latency, up to 8 of each per round trip. A path below 3 ms is unchanged.

In virtual time, with 100 writes per round trip. A cell is the sends per round trip, and the slowest call in round trips.

| round trip | before | after |
|---|---|---|
| 2 ms | 1.9; 1.61 | 1.9; 1.61 |
| 5 ms | 2.2; 1.50 | 4.8; 1.24 |
| 10 ms | 2.2; 1.47 | 7.8; 1.14 |

On a delay line, with 13 hosts and the signer on 6 CPUs, 4,000 updates/s and a read cache. Three alternating runs of 8 s, in ms. Other work kept those CPUs 87 to 100% busy, so the p99s rank nothing.

| round trip, mean jitter each way | | wait for a round | for an entry | cold p50 | p99 | thousand packets/s |
|---|---|---|---|---|---|---|
| 10, 0 | before | 4.6 to 5.0 | 2.2 to 2.3 | 40, 41, 39 | 63, 73, 73 | 5.4 to 5.7 |
| | after | 0.8 | 0.6 to 0.9 | 34, 35, 37 | 51, 55, 55 | 8.4 to 9.3 |
| 10, 1 | before | 4.8 to 5.0 | 2.3 to 2.5 | 44, 45, 42 | 60, 64, 54 | 5.6 to 5.8 |
| | after | 0.6 to 0.7 | 0.7 to 1.0 | 41, 45, 40 | 78, 72, 60 | 7.3 to 8.9 |
| 2, 0 | before | 1.2 | 1.1 to 1.4 | 18, 20, 18 | 46, 44, 78 | 8.3 to 9.5 |
| | after | 1.2 | 1.0 to 1.5 | 20, 23, 15 | 43, 70, 41 | 7.4 to 9.4 |
| 2, 0.3 | before | 1.3 to 1.5 | 1.2 to 1.4 | 23, 19, 22 | 45, 42, 47 | 7.7 to 9.0 |
| | after | 1.3 to 1.5 | 1.3 to 1.8 | 21, 27, 20 | 52, 59, 37 | 6.9 to 8.3 |

In one run at 10 ms that alternated its settings, 4 entries alone saved 1.3 ms of the waits, and 2 rounds alone 1.6 ms. The rule has not run on separate machines at 10 ms.

**Cost.** A saturated link needs large messages, and the first version lost up to 9% there. The count now falls with the ratio of the shortest to the mean latency. Two alternating runs each:

| link and load | before | after |
|---|---|---|
| 100 Mbit/s, 20 ms, 1,024 open writes: per second | 5,035, 5,117 | 4,928, 5,056 |
| 50 Mbit/s, 2 ms, 64 open updates: per second | 667, 664 | 656, 656 |
| 100 Mbit/s, 20 ms, 1,100 updates/s: p99 in ms | 100, 96 | 68, 83 |

So a saturated link still loses 1 to 2%. Without a delay, the peak of eight alternating runs on the busy CPUs was 34,000 to 54,000/s before and 34,000 to 48,000/s after, with means of 43,000 and 42,500. Three earlier pairs had 38,000 to 41,000 and 28,000 to 37,000. No idle machine was measured.

## Reads of lines travel with the entries

A successor reads its hot sectors from the cache array, on the commits' sessions. Those reads now leave with each entry. While writes wait for one, a read waits too, unless no other is open.
In virtual time, with as many reads as writes:

| round trip | sends per round trip, before; after | slowest call in round trips, before; after |
|---|---|---|
| 2 ms | 5.4; 1.9 | 2.16; 1.61 |
| 10 ms | 6.1; 7.8, as without reads | 1.98; 1.14 |

On 13 machines, a first version, which held no read back and had 1.7 times the entries, cut that wait from 1.8 to 1.0 ms. The final rule was not compared there. The cost is at low rates: with a few reads per round trip of 2 ms, the delay line's mean wait rose from 0.7 to 1.3 ms.

## What else was suspected

| suspect | finding |
|---|---|
| A read waits for the slowest of ten members | No: a caller's read already asks all 13 |
| Lazy members | There are none any more |
| Queued bulk reads split the callers' reads into more requests | They do. Letting those pass changed nothing in six alternating starts, so it was removed |
| A batch of the load could serve the read | Its window is under 0.3% of the sectors |
| The load could learn the hot set | The hot sectors are the lines, which it reads first. The other reads are uniform |
| Packets without data | On the delay line, a fifth of the signer's are bare TCP acknowledgments. The commit notices of write-backs are an estimated 6% more. Neither was changed |

## The two round trips stay

- **The read cannot overlap the write.** The function needs the old value, and the write is its result.
- **The read cannot ask fewer members.** Its freshness is already left to the commit, but a home's code needs ten shards. A line needs only seven. Those could be of an overwritten version, and the commit proves only that this signer still owns the volume, so the other three answers stay (B3).
- **The commit cannot wait for fewer.** Seven shards must outlast three losses, which makes ten (B1).

## What stands in the way

With a read cache, a cold update's p50 of 12.5 ms is 8.2 of network, 2.5 of waits that buy as much as they cost, and 1.7 of threads and socket writes. The median slice's p99 was 15 ms; bare messages had 5.9 to 33 ms in that hour.
During the background load, at `c94546bb` with these changes, the cold p50 was 21.7 ms and the p99 29.5: each round trip took 6.6 to 7.2 ms instead of 4.1. The first two seconds had a p99 of 242 and 187 ms, and set the run's.
So the remaining lever is the queue that the load's window builds, and not the update's own path.
