# Performance of release 0.4.0

These were the figures for one machine; [docs/performance.md](../docs/performance.md) has the current ones.

On one machine, 20,000 updates/s have a p99 of 2.2 to 3.0 ms from a cold start, against 8.0 to 11.5 ms for release 0.3.0 and 1.8 to 2.2 ms for Valkey. **Most targets are missed.**

## Method

    benchmarks/run update peak kill
    benchmarks/run tenfold uneven cold-reads overload
    benchmarks/run update --no-valkey --up-arguments=--members-per-enclave=1
    benchmarks/compare-commit run CHECKOUT 30
    benchmarks/plot_updates.py benchmarks/update-latency.csv --output docs/images/latency.svg

`a05dc16d` alternated with release 0.3.0 (`7d9eefd`) on otherwise idle VMs with 32 AMD EPYC vCPUs, over loopback, with default settings. Each run starts at the attach. Every answer was [verified](../docs/benchmarks.md): none was wrong, and no call failed except under overload.

- The volume has 3 million sectors on 64 arrays. The signer loads it in the background, into **12 GB** of its memory.
- 90% of the updates go to a scattered 1% of the sectors. In the traces and in 0.3.0's own `bench`, that 1% is contiguous; the rows with one client have the same load for all.
- **Valkey** does the same update with TLS and `WAIT 3` on 300,000 keys, without rollback protection. It has 3 replicas, or 6 for the kill.
- The **steady p99** is the median of each second's p99 in seconds 30 to 60.
- The **kill** hits 3 enclaves of every array, or 3 replicas of every shard, at second 2 of 12.

## Results

A cell has one value per run; an empty one was not measured. Stolen cores are CPU time that the hypervisor withheld.

| measure | [baseline](baseline.md) | 0.3.0 | this release | Valkey | target |
|---|---|---|---|---|---|
| **20,000 updates/s for 60 s** | | | | | |
| p50, ms | | 1.35, 1.36, 1.33 | 0.66, 0.59, 0.62 | 0.88, 0.86, 0.86 | |
| p99, ms | | 11.5, 8.0, 9.5 | **3.0, 2.5, 2.2** | 2.2, 1.8, 1.8 | half of Valkey's, and 1.5 times the steady p99: missed |
| steady p99, ms | | 3.0, 3.2, 3.1 | 1.5, 1.2, 1.4 | 1.7, 1.7, 1.7 | |
| worst second's p99, ms | | 35, 26, 23 | 6.2, 4.5, 4.3 | 4.5, 3.2, 2.8 | twice the steady p99: missed |
| cores | | 8.0, 8.0, 8.1 | 8.3, 8.1, 8.2 | 11.5, 11.4, 11.3 | half of Valkey's: missed |
| the enclaves' cores | | 4.5, 4.5, 4.6 | 4.1, 4.0, 4.0 | | 2: missed |
| kB sent per update | | 8.8, 8.8, 8.8 | 9.5, 9.4, 9.4 | | 9: missed |
| attach to first commit, ms | | 231, 185, 226 | 48, 37, 37 | | 50: met |
| stolen cores | | 0.04, 0.06, 0.01 | 0.04, 0.10, 0.01 | 0.10, 0.02, 0.01 | |
| **The same for 30 s, with one client** | | | | | |
| p50, ms | 4.9, 4.2, 2.7 | 1.5, 1.5, 1.3 | 0.74, 0.67, 0.68 | | |
| p99, ms | 16, 15, 9.8 | 12, 12, 7.8 | **4.4, 3.8, 3.6** | | |
| worst second's p99, ms | 20, 21, 14 | 31, 19, 17 | 14, 13, 33 | | |
| stolen cores | 1.8, 1.4, 0.06 | 0.06, 0.20, 0.01 | 0.07, 0.02, 0.03 | | |
| **Closed loop for 10 s** | | | | | |
| thousand updates/s | | | **213, 241, 218** | 127, 139, 139 | 3 times Valkey's: missed |
| stolen cores | | | 2.0, 0.01, 0.16 | 1.6, 0.01, 0.06 | |
| **The kill, at 20,000 updates/s** | | | | | no error: met |
| p99, ms | | 18, 15, 13 | **16, 8.4, 5.8** | 23, 24, 59 | |
| worst second's p99, ms | | 47, 24, 30 | 27, 17, 9.4 | 55, 51, 118 | 3 times the steady p99: missed |
| slowest call, ms | | 74, 46, 46 | 44, 35, 15 | 110, 83, 184 | 20: met in 1 of 3 |
| full redundancy, s (up to 1 s too long) | | 5.4, 5.4, 5.4 | 6.3, 4.2, 4.3 | | 2: missed |
| stolen cores | | 0.06, 0.02, 0.01 | 0.09, 0.02, 0.06 | 0.05, 0.06, 0.03 | |

### Single runs

These had at most 0.14 stolen cores. **Three are worse than [the previous measurement](performance-with-a-contiguous-hot-set.md)**, as is the peak (then 242,000 to 284,000/s). Its hot set was contiguous, but its traces were the same.

| load | measured | target |
|---|---|---|
| One member per enclave, 60 s | p99 10 ms (**was 2.7**), steady 1.9 | |
| A moving hot set; scans beside updates | p99 17.5 ms (**was 5.5**); 3.4 ms | 1.5 times the steady p99: missed |
| Bursts to 100,000/s on cold sectors | p99 10 ms (was 29) | 5 ms: missed |
| 200,000 updates/s | p99 26 ms | 5 ms: missed |
| Twice the peak, without deadlines; the generator's limit | 285,000 and 278,000/s succeed, and the rest are `Overloaded` | 90% of the peak: met |
| Cold reads: uniform; sequential | 440,000/s (**was 494,000**); 494,000/s | 1,000,000/s: missed |
