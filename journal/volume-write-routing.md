# Volume: line count, write routing and the cost of the state machine

[hot-sectors.md](hot-sectors.md) replaced the timed write-back and the routing described here.

All figures come from `cargo run --release -p ramvault-protocol --example volume_cost`: the state machine alone, 3 million sectors, 64 homes, 90% of 2 million
operations on 30,000 sectors, and model arrays that answer in 200 us of virtual time. They count work. They say nothing about the latency of real arrays.

## How many lines

Fewer lines mean a quicker attach and refill: attach reads every line, and a refill copies 416 bytes per line in use. More lines absorb more rewrites.

| lines | 20,000/s: write-backs per write | most in use | 200,000/s: write-backs per write | most in use |
|---|---|---|---|---|
| 4,096 | 0.96 | 2,273 | 0.96 | 2,284 |
| 16,384 | 0.73 | 10,864 | 0.73 | 10,878 |
| 32,768 | 0.70 | 14,742 | 0.46 | 23,151 |
| 65,536 | 0.70 | 14,739 | 0.22 | 47,254 |

No size ran out of lines, because write-back starts early under pressure. Even 4,096 lines keep about 47 sectors in each home entry. So the size buys
absorption, not batching. The default of 32,768 is the smallest of these at which the main job is bound by the 1 s delay and not by pressure.
A successor then loads about 60 MB after a crash at 20,000/s, and 95 MB at 200,000/s. If failover is too slow, 16,384 costs the main job only 4% more write-backs.

**Revised to 65,536.** At 200,000 writes/s the smaller size writes back 92,000 sectors/s, and on real arrays that work saturated the cache array's thread. The larger one writes back 42,000/s and takes 16 cores instead of 20.
Attach to first commit stayed at 141 to 164 ms. With 131,072 lines it was 164 to 456 ms, for no further gain.

## When to write directly

The cache array turns 20,000 home entries per second into 220, but it is one array behind one thread. `Automatic` has two signals:

- **Backlog.** It reacts within one round trip, and needs no knowledge of the machine. Alone, it would keep the cache array's thread saturated during a bulk load, and that share of the sectors would be written twice.
- **Rate.** Above 250,000 sectors/s everything eligible goes direct. At 600,000/s, 98% of writes do, and write-backs fall below 0.01 per write.

Both thresholds are estimates, chosen so that 200,000/s can stay in the cache array. `AlwaysCache` and `AlwaysDirect` exist to compare the two paths on real arrays.

### Feedback loops on real arrays

| symptom | cause | change |
|---|---|---|
| After one stall, 200,000 writes/s stayed direct at a p50 of 24 ms | The backlog counted direct writes, which wait for their batches: 200,000/s x 24 ms is above the threshold | Only the cache array's own writes count. A hold that doubles keeps a closed loop direct: 401,000/s, against 335,000/s when only the backlog, and not the rate, started a hold |
| Leaving the cache array caused `overloaded` errors for 2 s | Every dirty line was written back at once, and its release went to the array that was already behind | Only a hold starts that, one batch per home at a time. No errors in the next runs, except straight after an attach that loaded 40,000 lines |
| 200,000 writes/s was still refused in part, in 1 of 2 runs | The cache array carries about 215,000/s, so the backlog of one stall took over 100 ms to clear and started a hold. Draining the lines then overloaded the cache thread for 1 to 2 s | A backlog must last 500 ms. Three alternating runs each: no refusal, against refusals in two. At 235,000/s both refuse 4 to 6% during the switch |
| Sequential NBD writes ran at 576 MB/s | Every sector was written twice, and 4,096 open writes never reached the backlog | A write that follows an open write of the previous sector goes direct under a deep queue: 728 MB/s, measured together with CPU affinity for `nbd` |

## Spreading write-back

After a load starts, the oldest lines of all 64 homes fall due within a few milliseconds, which would wake 832 processes together. Homes therefore take turns 1/1024 of the delay apart,
and lines fall due 1/16 of the delay early to pay for it.

## Cost per operation

The target was 0.4 us. Measured beside other builds, it is 0.35-0.56 us on one sector, 0.5-0.8 us for cold reads and 0.7-1.6 us for skewed writes and updates, write-back and release included. That is a miss.

`perf` puts 30% of the time in the sector lookup, nearly all on three dependent loads: the hash table's control bytes, its bucket, and the 192-byte entry. The table is about 10 MB.
The guess that these were TLB misses was wrong: with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, two alternating runs were no faster (1,402-1,446 ns against 1,315-1,574 ns for the main job).
Not tried: a smaller entry, and prefetching across a batch of submissions. At 20,000/s the state machine takes about 3% of a core. At 600,000/s it holds its lock for 40-65% of the time, so it is a candidate for the peak's bottleneck.

The hot path has no timer queue. Expiry scans the open operations at most 16 times per timeout. The sector index is 256 hash maps, so one rehash moves a few hundred entries.
