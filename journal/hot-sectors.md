# Hot sectors stay in the cache array

**Problem.** A line was written back within 1 s. The main job rewrites a hot sector every 1.7 s, so that cost 0.70 home writes per update: 3.2 KB of the 12.1 KB that the signer sent,
on the link that limits it across machines. A successor also started cold, and wrote back every line that it found.

One-machine figures are from a quiet 32-vCPU AMD EPYC VM with 64 homes and 3 million sectors, in three alternating runs per build, listed in order. The hypervisor withheld up to 1.8 cores in the first two, and almost none in the third.

## Write-back on eviction

`689e5145` against `393295dd`, which adds only eviction, labels and the first routing rule below.

| 20,000 updates/s | timed write-back | eviction |
|---|---|---|
| write-backs per update (`volume_cost`) | 0.70 | 0.08; 0.10 once the lines are full |
| bytes sent per update | 12,100, 12,151, 12,163 | 8,905, 8,939, 8,962 |
| cores | 8.1, 7.6, 7.0 | 7.6, 7.2, 6.6 |
| p99, ms | 16.8, 4.0, 2.7 | 9.9, 3.9, 2.6 |
| successor's first 3 s: p99, ms | 12.7, 15.7, 9.1 | 6.2, 4.6, 3.9 |
| successor's first 3 s: cores | 15.0, 15.1, 14.6 | 6.9, 6.8, 6.6 |
| attach to first commit after a kill, ms | 362, 273, 190 | 274, 225, 248 |

The gain is in bytes and in the successor. On loopback the steady p99 did not change, although turning write-back off had suggested that it would.

It has costs. The signer holds 65,536 bodies instead of 15,000. An overwritten value stays at its home until the eviction, so only a discard or `wait_erased` removes it promptly.
The cache array holds the only current copy of the whole hot set, which rules out a future salvage from the homes alone. With 16,384 lines, half of the hot set, eviction still costs 0.62 write-backs.

**Pacing.** A successor cannot tell clean lines from dirty ones, so it starts with none available. Restoring the headroom of 8,192 lines at once would put 45 MB ahead of its first commits.
Each write that needs a line therefore pays for two evictions. That needs no timer, and an idle volume sends nothing.

**Batches.** 16 sectors are 88 KB, or 0.35 ms at 2 Gbit/s, and wake a home 125 times per second. On 13 storage VMs, 16 and 64 were indistinguishable: p99 33, 31 and 35 ms against 33, 32 and 33 ms,
in a build whose tail had other causes. 16 stays because of the arithmetic, not because of that measurement.

**Two wrong first versions.** Open write-backs counted as future free lines, also for a waiting batch. Three silent homes then filled the headroom with write-backs that never finished, and nothing else was evicted.
And a home below its reservation evicted nothing, although a batch can need all of it. `lost_homes_cannot_pin_every_line` failed until both were fixed.

## Labels

With full lines, reading them all at attach is 280 MB, or 1.1 s at 2 Gbit/s.

| option | bytes per line and member | why not |
|---|---|---|
| a label in the cell's header | 20 | changes cells, tags, catch-up and refill |
| a cleartext 32-bit label at the stripe's end, decoded from the last 32 bytes of each shard | 48 | Nothing verifies it without the body. A wrong label would let the home's older copy be served |
| **a second stripe with only the header, in the first 10 bytes of each shard** | 26 | chosen |

The (13, 7) stripe had 96 unused bytes, and a stripe without a body takes 64. So a label is encrypted, authenticated and checksummed like any stripe, and is read by the same code with a narrower geometry.
It also carries the version, which gives the eviction order, and the tombstone bit, so that a successor finishes an interrupted discard.

On 13 storage VMs with the signer capped at 2 Gbit/s and all lines full, attach to first commit took 427, 517 and 551 ms, with 2,048 labels in flight. The limit is now 8,192, which saves 24 round trips and was not measured by itself.

A cache array without labels now stays full too. Below 275 Mbit/s its attach would have missed the 8 s timeout every time, after it had fenced the predecessor. Each line now restarts the timeout.

**Bodies.** The first background load yielded only to awaited reads. Across machines, acknowledgments share a stream with its replies, and their median was 4.1 ms in a successor's first seconds, against 2.9 ms later.
Demand and eviction read most lines within 20 s anyway, so the load now also waits while a commit is awaited. How much of the 1.2 ms that removes was not measured by itself.

## One routing rule

`689e5145` is the last commit with the rate meters, the doubling hold, the scan detection and the delayed release of [line-reuse.md](line-reuse.md), whose gain was within the noise.
[volume-write-routing.md](volume-write-routing.md) has their history. They were not all noise: replacing them by "direct while the cache array has 4,096 uncommitted writes" lost a third of the peak.

| closed loop, thousand writes/s | meters and holds | the cache array's backlog alone |
|---|---|---|
| skewed | 324, 324, 377 | 221, 219, 233 |
| uniform | 195, 295, 353 | 187, 172, 211 |
| sequential, 4,000 open | 205, 190, 261 | 135, 134, 154 |

That rule keeps the cache array saturated, and everything that it takes is written twice: 7.6 KB per write against 5.5 KB. The hold had avoided this by leaving the cache array altogether.
Counting direct writes in the backlog should do the same without a timer, since a closed loop keeps its depth wherever its writes go. The limit fell to 2,048 so that NBD's 4,096 open writes pass it.
That second rule was not measured by itself. Its price is known from the earlier history: an open loop whose rate times the latency of a direct write exceeds 2,048 stays direct after one stall.

## The whole volume in the signer

`keep_volume_in_memory` reuses the background load: after the lines, the homes take turns with 32 sectors each. Nothing is evicted from memory, and the index is allocated at its full size, so it does not rehash.
One 15 s run on the 13 VMs at 2 Gbit/s, all of it during the load, had a p99 of 40 ms, against 46 to 47 ms in 6 s runs without it. So the load did no visible harm there.

The batch is now 128 sectors, a full request, which asks only 10 members. Three alternating runs on one machine, with 1 million sectors and 20,000 updates/s, while the hypervisor withheld 2 to 5 cores:

| sectors per batch | the load ends after | p99 of 32 s, ms | cores |
|---|---|---|---|
| 32 | over 32 s, three times | 6.4, 7.1, 8.7 | 7.6, 7.6, 7.6 |
| **128** | 31, 23 and 21 s, judged by the latency | 7.7, 7.0, 5.8 | 6.5, 6.1, 6.3 |
