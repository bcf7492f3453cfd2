# Performance with a contiguous hot set

This was the performance page for `7d5a1cfb`; [docs/performance.md](../docs/performance.md) has the current figures.

**Its p99 was too favorable.** The hot set was the first 1% of the sectors, which the background load read first. With [a scattered one](preload.md#a-scattered-hot-set), the minute's p99 was 6 to 9 ms by extrapolation, and later changes brought it to 2.2 to 3.0 ms.
So the two pages' rows for `bench`'s default load are not comparable. The traces did not change.

On one machine, a wallet update has a p99 of 1.9 to 2.6 ms at 20,000/s, against 7.7 to 9.0 ms for release 0.3.0 and 1.7 to 1.9 ms for Valkey. Once the signer has loaded the volume, it is 1.2 to 1.4 ms.
**Most targets are missed.** On [13 machines](shared-enclaves-across-machines.md), no call failed, and the p99 was 39 to 200 ms on a network whose bare messages had 36 to 137 ms.

## Method

    benchmarks/run update peak kill
    benchmarks/run update --no-valkey --up-arguments=--members-per-enclave=1
    benchmarks/run uneven cold-reads --no-valkey
    scripts/benchmark-backup load in-place

`7d5a1cfb` alternated with release 0.3.0 (`7d9eefd`), each with its own [benchmark](../docs/benchmarks.md), on an otherwise idle VM with 32 AMD EPYC vCPUs, over loopback. A cell has one value per run; an empty one was not measured.
The volume has 3 million sectors on 64 arrays, and 90% of the updates go to the first 1% of them. The background load reaches those first, so another hot set starts more slowly. Each run starts at the attach, with default settings. Every answer was verified: none was wrong, and no call failed.

- The **default** has 26 shared enclaves. The **literal layout** has one member per enclave. In both, the signer loads the whole volume in the background, which **uses 12 GB** of its memory.
- **Valkey** does the same update (`GET`, a conditional `SET`, `WAIT 3`, TLS) on 300,000 keys, and has no rollback protection. It has 3 replicas, or 6 for the kill, and then needs 5.5 or 9.6 times its data in memory.
- The **steady p99** is the median of each second's p99 in seconds 30 to 60.
- The **kill** hits 3 enclaves of every array, or 3 replicas of every shard, at second 2 of 12, so during the background load.

## Results

| measure | 0.3.0 | default | literal layout | Valkey | target for the default |
|---|---|---|---|---|---|
| **20,000 updates/s for 60 s** | | | | | |
| p50, ms | 1.34, 1.41, 1.13 | 0.62, 0.59, 0.68 | 0.61 | 0.81, 0.82, 0.90 | |
| p99, ms | 9.0, 8.1, 7.7 | **2.2, 1.9, 2.6** | 2.7 | 1.7, 1.7, 1.9 | half of Valkey's, and 1.5 times the steady p99: missed |
| steady p99, ms | 3.0, 3.5, 2.6 | 1.3, 1.2, 1.4 | 1.9 | 1.6, 1.6, 1.9 | |
| worst second's p99, ms | 22, 24, 30 | 4.6, 4.5, 5.5 | 6.3 | 2.9, 2.7, 3.4 | twice the steady p99 during the load: missed |
| cores | 7.9, 8.1, 7.4 | 8.0, 7.9, 8.1 | 8.2 | 10.8, 10.9, 11.7 | half of Valkey's: missed |
| the enclaves' cores | 4.4, 4.5, 4.2 | 3.9, 3.9, 3.9 | 4.1 | | 2: missed |
| attach to first commit, ms | 200, 203, 186 | 43, 51, 50 | 91 | | 50: met in 2 of 3 |
| stolen cores | 0.02, 0.07, 0.01 | 0.03, 0.01, 0.15 | 0.01 | 0.01, 0.01, 0.03 | |
| **Closed loop for 10 s** | | | | | |
| thousand updates/s | | **284, 279, 242** | | 146, 145, 129 | 3 times Valkey's: missed |
| stolen cores | | 0.03, 0.03, 0.15 | | 0.01, 0.01, 0.06 | |
| **The kill, at 20,000 updates/s** | | | | | no error: met |
| p99, ms | 17.7, 19.0, 14.6 | **17.3, 4.7, 8.9** | | 43, 60, 51 | |
| worst second's p99, ms | 45, 36, 35 | 27, 6.4, 14 | | 79, 122, 136 | 3 times the steady p99: missed |
| slowest call, ms | 67, 53, 47 | 40, 12, 26 | | 124, 186, 217 | 20: met in 1 of 3 |
| full redundancy, s | 5.4, 5.5, 4.4 | 4.2, 4.2, 5.2 | | | 2: missed |
| stolen cores | 0.05, 0.07, 0.09 | 0.02, 0.02, 0.04 | | 0.05, 0.03, 0.06 | |

The first kill's p99 stayed near 17 ms until the end of its run. That is not traced, and [an earlier commit](performance-before-bulk-reads.md) had 3.7 to 4.3 ms.

| one run each, with the default | measured | target |
|---|---|---|
| p99 of the first 10 s with a moving hot set; beside scans | 5.5; 3.9 ms | 1.5 times the steady p99: missed |
| The same with bursts to 100,000/s on cold sectors | 29 ms | 5 ms: missed |
| Uniform cold reads | 494,000/s | 1,000,000/s: missed |
| A full [backup](../docs/guides/backup.md) to memory beside the updates; its median second's p99 | 13 s; 1.1 times the steady one | 15 s; twice: met |
| Increments every 5 s: the median second's p99; the backup's age | the steady one; at most 5.3 s | 1.2 times: met |
| 5 of 13 machines and the signer lose power: `recover` and `restore` | 38.5 s, and no sector lost | 60 s: met |

The journal has the figures of [NBD](nbd.md#performance) and [`serve`](serve.md#performance).

## Causes of the misses

These come from earlier commits; the runs above were not profiled.

| miss | what was measured |
|---|---|
| The steady p99 | Ten socket writes and the tenth acknowledgment take 0.28 ms, and Tokio's three wakeups 0.56 ms [of the p99](commit-path.md#the-steady-state-at-full-size). The [roofline](commit-path.md#roofline) is a p99 of about 0.7 ms on 6.5 cores. |
| The p99 from a cold start | During the 5 s of the [background load](preload.md#bulk-reads), a quarter of the calls take over 1.5 ms. |
| Cores | The signer's two senders poll. Each of 13 cache members [wakes](shared-enclaves.md#the-wakeups-that-remain) 4,240 times per second, for 59 us. |
| Peak rate | The signer's [volume thread](commit-path.md#throughput) needs about 3.5 us per update, and its profile is flat. |
| The kill | A [refill](refill.md#runs-and-the-roofline-per-sector) costs 12 us of CPU per sector under load, against a roofline of 4, and competes with the background load. |

## The kills of the next measurement

The p99 that stays high after a kill recurred on `a05dc16d`, with the scattered hot set, although [five shorter runs](kill-during-the-load.md) had not shown it. It is not traced. The kill comes after 2 s.

| run | stolen cores | full redundancy, s | p99 of each second, ms |
|---|---|---|---|
| 1 | 0.09 | 6.3 | 3.2, 4.9, 15, 11, 22, 18, 27, 17, 19, 14, 13, 17 |
| 2 | 0.02 | 4.2 | 2.9, 4.3, 10, 6.1, 5.8, 5.9, 6.2, 17, 13, 1.9, 1.4, 1.3 |
| 3 | 0.06 | 4.3 | 3.6, 3.2, 7.1, 9.4, 6.6, 5.4, 4.2, 3.9, 1.4, 1.6, 1.3, 1.4 |

In the first two, slow seconds follow the end of the refill.
