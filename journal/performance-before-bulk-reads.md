# Performance with shared enclaves, before the bulk reads

On one machine, a wallet update has a p99 of 2.7 to 2.9 ms at 20,000/s, against 7.4 to 10.0 ms for release 0.3.0 and 1.7 ms for Valkey.
**Most targets are missed, and this release has not been measured across machines.** The journal has [earlier figures](performance-0.3.0.md) for 13 machines and other loads.

## Method

    benchmarks/run update peak kill
    benchmarks/run update --no-valkey --up-arguments=--members-per-enclave=1

`fc328dae` alternated with release 0.3.0 (`7d9eefd`), each with its own [benchmark](../docs/benchmarks.md), on an otherwise idle VM with 32 AMD EPYC vCPUs, over loopback. A cell has one value per run; an empty one was not measured.
The volume has 3 million sectors on 64 arrays, and 90% of the updates go to 1% of them. Each run starts at the attach, with default settings. Every answer was verified: none was wrong, and no call failed.

- The **default** has 26 shared enclaves. The **literal layout** has one member per enclave. In both, the signer loads the whole volume in the background, which **uses 12 GB** of its memory.
- **Valkey** does the same update (`GET`, a conditional `SET`, `WAIT 3`, TLS) on 300,000 keys, and has no rollback protection. It has 3 replicas, or 6 for the kill, and then needs 5.5 or 9.6 times its data in memory.
- The **steady p99** is the median of each second's p99 in seconds 30 to 60.
- The **kill** hits 3 enclaves of every array, or 3 replicas of every shard, at second 2 of 12, so during the background load.

## Results

| measure | 0.3.0 | default | literal layout | Valkey | target for the default |
|---|---|---|---|---|---|
| **20,000 updates/s for 60 s** | | | | | |
| p50, ms | 1.17, 1.38, 1.20 | 0.86, 0.91, 0.81 | 1.05, 1.04, 1.02 | 0.82, 0.83, 0.82 | |
| p99, ms | 7.4, 10.0, 9.1 | **2.7, 2.9, 2.7** | 3.3, 3.1, 3.2 | 1.7, 1.7, 1.7 | half of Valkey's: missed |
| steady p99, ms | 2.7, 3.3, 2.9 | 1.5, 1.7, 1.4 | 2.6, 2.4, 2.4 | 1.6, 1.7, 1.6 | |
| p99 / steady p99 | 2.8, 3.0, 3.2 | 1.8, 1.8, 1.9 | 1.3, 1.3, 1.3 | 1.0, 1.0, 1.0 | 1.5 from a cold start: missed. 2 with the background load: met over the whole run |
| worst second's p99 (always the first), ms | 19.5, 25.1, 37.6 | 5.4, 5.6, 4.9 | 6.4, 5.4, 6.6 | 2.5, 3.7, 3.3 | |
| cores | 7.5, 8.1, 7.6 | 9.0, 9.0, 8.9 | 10.2, 10.1, 10.3 | 10.9, 11.1, 10.9 | half of Valkey's: missed |
| the enclaves' cores | 4.2, 4.6, 4.3 | 4.0, 4.0, 4.0 | 5.3, 5.3, 5.3 | | 2: missed, with the default polling |
| attach to first commit, ms | 189, 181, 184 | 167, 191, 175 | 253, 235, 212 | | 50: missed |
| stolen cores | 0.01, 0.07, 0.02 | 0.01, 0.01, 0.01 | 0.01, 0.00, 0.01 | 0.01, 0.01, 0.01 | |
| **Closed loop for 10 s** | | | | | |
| thousand updates/s | | **272, 276, 280** | | 151, 146, 148 | 3 times Valkey's: missed |
| stolen cores | | 0.24, 0.02, 0.01 | | 0.01, 0.01, 0.00 | |
| **The kill, at 20,000 updates/s** | | | | | no error: met |
| p99, ms | 15.9, 19.1, 13.0 | **3.7, 4.0, 4.3** | | 21.9, 54.4, 31.8 | |
| worst second's p99, ms | 42.0, 33.0, 30.3 | 6.7, 6.8, 9.0 | | 57, 134, 77 | 3 times the steady p99: missed |
| slowest call, ms | 55, 61, 52 | 14.0, 12.4, 18.7 | | 84, 193, 112 | 20: met |
| full redundancy, s | 5.5, 5.4, 5.4 | 5.1, 6.1, 6.1 | | | 2: missed |
| stolen cores | 0.03, 0.21, 0.03 | 0.01, 0.01, 0.01 | | 0.03, 0.03, 0.02 | |

The literal layout's target, no row slower than 0.3.0, is missed: its updates are faster, but it attaches more slowly and uses more cores.

## Causes of the misses

These come from earlier commits; the runs above were not profiled.

| miss | what was measured |
|---|---|
| The p99 against Valkey | A commit needs ten writes to sleeping processes, at 18 to 30 us each. The [roofline](commit-path.md#roofline) is a p99 of about 0.7 ms on 6.5 cores. |
| The p99 from a cold start | Until the [background load](preload.md) ends, a cold update needs two round trips, and its read [waits for the load's batches](commit-path.md#the-background-load). |
| Cores | The signer's two senders poll. The kernel has 48% of the enclaves' [profile](shared-sessions.md#measurements), and context switches alone 20%. |
| Attach | One thread reads 65,536 labels from 10 members. It was [not timed by phase](takeover.md#measurements). |
| Peak rate | The signer's [volume thread](commit-path.md#throughput) needs 3.5 us per update, and its profile is flat. |
| The kill | A refill costs 12 us of CPU per sector, so 2 s would need 18 cores beside the load. [More threads](shared-enclaves.md#how-many-lanes) raise the p99. The worst second was not traced. |
