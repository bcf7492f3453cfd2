# The load generator

The generator shares 32 cores with what it measures, and the targets are 0.5 ms and 600,000 writes/s. All figures
here are from a 32-vCPU Zen 5 VM on which other builds and tests were running, so tails are inflated.

## No thread between the client and the clock

An executor with a thread pool adds a wakeup to each completion, and two to an update of a cold sector. The
generator polls each operation's future inside `Waker::wake`, on the client's I/O thread. A signer on Tokio pays
those wakeups, so the figures are the library's latency, not that of an application on a given executor.

## Sleeping against spinning

One generator thread, against a target that only builds the sector; two runs of 2 s.

| Mode | Lag p50 | Lag p99 | Cores | Operations/s |
|---|--:|--:|--:|--:|
| Sleep, timer slack 1 ns | 29, 30 us | 1,319, 1,039 us | 0.32 | 20,000 offered |
| `--busy-wait` | 0 us | 26, 82 us | 1.00 | 20,000 offered |
| Closed loop | | | 1.16 | 2.3M, 2.2M |

At a mean interval of 50 us, sleeping until shortly before each deadline and then spinning is the same as
spinning. Sleeping is the default because the CPU target counts the generator. Its lag is included in the latency and reported.

## Verification

A sector is a fixed random pattern XORed with a word derived from its index and write number, so checking all
4,096 bytes is one vectorized loop and a `memcmp`. Freshness needs one small record per sector. Versions alone
would trust the volume to label its answers, so the record also has the generator's own sequence numbers.

## Recognizing a filled volume

A marker sector or file misses a later `ramvault write`, and reading 3,000,000 sectors before every run takes
seconds. Each attach takes the next epoch, so `bench` records its epoch and reads the volume only if one was skipped.

The first fill submitted one write per completion with 4,096 open, which left 64 arrays little to batch. Chunks
with 12,288 open filled 500,000 sectors in 4.9 s instead of 6.4 s (one run each, on slightly different commits).

## Not understating Valkey

`valkey-load` was checked against a separately written Tokio client, alternately on the same servers, 3 s per run.

| Version of `valkey-load` | Measure | `valkey-load` | Other client |
|---|---|--:|--:|
| First | p99 at 20,000/s, TLS | 1.35, 1.64 ms | 1.67, 1.48 ms |
| First | Peak with TLS | 122,000/s | 130,000/s |
| First | Peak without TLS | 219,000/s | 258,000/s |
| 4 sending threads, 16,384 open | Peak with TLS | 150,000/s | 113,000/s |
| 4 sending threads, 16,384 open | Peak without TLS | 237,000/s | 283,000/s |
| Closed loop writes to the shortest queue | Peak without TLS | 250, 230, 245 thousand/s | 289, 290, 275 thousand/s |

We guessed that the slowest shard held up the shared window. Balancing the shards cut the closed-loop p99 from
231 ms to 40 ms, but did not close the gap in throughput.
The current version also reuses its request buffers; that is not yet measured. Until it is, take `valkey-load`'s
peak without TLS to be 10 to 20% below what Valkey can do.
