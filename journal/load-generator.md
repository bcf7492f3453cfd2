# The load generator

The generator shares 32 cores with what it measures, and the targets are 0.5 ms and 600,000 writes/s. All figures
here are from a 32-vCPU Zen 5 VM on which other builds and tests were running, so tails are inflated.

## Measuring what a user gets

The first generator polled each future inside `Waker::wake`, on the library's I/O thread, to keep an executor's wakeups out
of the figures. Later `bench` also pinned the signer's threads, prefaulted a `mimalloc` heap and warmed the read cache, and `up` pinned
the members and let the cache array's poll. Each step looked fair by itself. Together they measured a program that nobody runs: a plain Tokio
client saw three times the published p99, and it was the first sign.

Now each operation is a task on a default Tokio runtime, and all of that tuning is gone or off. Both generators on the library of 73f81be3,
alternately, on an otherwise idle 32-vCPU VM, at 20,000 updates/s on 3 million sectors and 64 arrays:

| Generator | p50, us | p99, us | Worst second's p99, us | Cores |
|---|--:|--:|--:|--:|
| Old (73f81be3): 8 s after 8 s of warm-up | 373, 394, 452 | 2,151, 2,349, 2,071 | 4,287, 3,215, 2,687 | 6.3, 6.3, 6.4 |
| New (b8009caf): 10 s from the attach | 1,224, 1,213, 1,263 | 8,087, 8,975, 11,183 | 14,271, 15,167, 18,175 | 9.7, 9.5, 9.8 |

The factors were not measured one by one. The cold start weighs more in 10 s than in the 60 s of the targets: the first seconds read
all 30,000 hot sectors. A fill would have left sectors in the signer's memory, so `bench` attaches again after it.

`bench` shares its binary with `nbd`, and a binary has one global allocator, so `nbd` lost `mimalloc` too. An allocator that switches at
run time would have to tell at each `free` which heap a pointer is from, and was not built. One run of 1 s each on an idle VM, 8437cdd against
82448b8a: sequential writes fell from 921 to 370 MB/s, sequential reads from 2,089 to 846 MB/s, and random writes from 148,000 to 101,000/s.
The allocator, the pinning and the signer's threads all differ between the two. An attempt to separate them on a busy machine gave only noise.

## Counting bytes and packets

The library's counter missed its relay sockets, and Valkey's client has none. The kernel's `TCP_INFO` has the bytes and segments of every
socket, so one meter serves both and no change to the library can hide traffic from it. It samples once a second, because a closed socket's
counters are gone. For 73f81be3 it gives 14.9 KB per update, as the interface counters had, and 100,000 packets/s on loopback.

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

## The same job for Valkey

Those runs were blind writes, which ramvault's updates were then compared with. `valkey-load` now does a verified `GET`, a conditional `SET`
and `WAIT 3`, from Tokio tasks as `bench` does. The threaded client could not serve on a real network: a send to a stalled machine blocked
the generator, and any error ended the run.

| Choice | Reason |
|---|---|
| A script that compares 24 bytes, not `SET ... IFEQ` | `IFEQ` sends the old value, which doubles the bytes. With the script an update sends 4,374 bytes and a write 4,176 |
| Separate connections for `GET` | `WAIT` blocks its connection |
| The hot set is 1% of 3,000,000, folded onto 300,000 keys | With 1% of 300,000, each hot key gets 6 updates/s, which queue behind each other on a slow network |
| No client library | The `redis` crate adds 48 packages to the workspace for four reply types |

The first layout across 13 VMs had 3 shards, one machine per copy, which was unfair: Valkey did not sustain the load. Update p99 at 20,000/s,
one run of 8 s each, while `network-floor` had a p99 of 9 ms:

| Connections per shard | 1 | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| 3 shards | timeouts | 3,693 ms | | 434 ms | 2,055 ms | timeouts |
| 13 shards | 42 ms | 43 ms | 48 ms | 49 ms | | |

## Why Valkey looked slower than before

Valkey's blind write had a p99 of 1.9 ms and its update 3.4 to 4.1 ms, where an earlier run had seen 0.65 ms for the write. We guessed that the Tokio client had
caused it. For writes it had not: on the same servers the two clients were alike. One run of 3 s each, at 20,000 writes/s with TLS and 4 shards:

| Machine | Threaded client of 0.1.0: p50, p99 | Tokio client: p50, p99 |
|---|--:|--:|
| 16 vCPUs of a shared VM | 587, 2,127 us | 627, 2,261 us |
| 32 vCPUs, with 0.6 to 1.0 cores withheld by the hypervisor | 707, 4,531 us | 788, 4,215 us |

The whole setup of 0.1.0, on those 16 vCPUs while they were idle, had a p99 of 1.5 to 1.7 ms in three runs. We could not reproduce 0.65 ms with any client.
Each primary was 73% busy, and a third of its samples were at the unlock that ends the wakeup of another CPU. So the figure depends on what a wakeup costs on that VM, and only runs on one machine compare.

For updates the guess was half right, and the server layout mattered too. Two runs of 2 s each on 32 vCPUs, omitting the runs in which the hypervisor withheld over 0.15 cores:

| Shards | Client | Update p50, us | Update p99, us | Write p99, us | Cores |
|--:|---|--:|--:|--:|--:|
| 4 | 32 Tokio workers, as before | 1,561 | 5,875 | 1,798 | 8.0 |
| 4 | One runtime with one worker per shard | 1,035, 1,073 | 3,447, 4,247 | 1,848, 1,871 | 8.6 |
| 4 | The same, with `io-threads 2` on the primaries | 1,094 | 2,907 | 2,279, 2,245 | 13.4 |
| 8 | 32 workers | 1,364, 1,347 | 4,619, 4,455 | 2,361, 1,910 | 10.4 |
| 8 | One runtime per shard | 1,003, 969 | 3,163, 2,865 | 1,767, 1,858 | 12.3 |
| 8 | The same, with 2 connections instead of 4 | 942 | 2,443 | | 11.4 |
| **8** | **4 workers** | **907, 867** | **2,633, 2,613** | | 11.3 |

The last row is now the default: it has the lowest p50, and needs no second runtime. It costs Valkey 3 more cores. Why 32 workers are slower was not profiled.
On 13 machines, 2, 4 or 8 workers and 1, 2 or 4 connections all had a p99 of 75 to 97 ms, in 9 runs of 4 s on a congested network, so nothing changed there.

## The generator's own floor

`generator-floor` spawns each operation as a task that finishes at once. In runs of 2 to 3 s at 20,000/s on 32 vCPUs, with at most 0.01 cores withheld:

| Generator | p50, us | p99, us |
|---|--:|--:|
| Default | 59 | 188 |
| 4 submitting threads | 64 | 179 |
| 1 Tokio worker | 44 | 146 |
| `--busy-wait` | 33 | 134 |

The timer is about 30 us of the median, and the worker's wakeup the rest. Nothing that avoids either gains more than 60 us, so the generator is unchanged.
With 0.13 to 0.33 cores withheld, the same empty store had a p99 of 1.2 to 2.3 ms. A p99 is therefore worthless without its `stolen_cores`.

One thing did flatter ramvault: `bench` allocated its 3 million verifier records between the first commit and the load, while a successor was already loading its lines. It now allocates them before the attach.

## Recording histories

The runs on separate machines had only the constant-time checks, which miss some violations and know nothing of an earlier signer. `chaos` has a complete checker.

| Option | Verdict |
|---|---|
| Drive the signer through pipes, as `chaos` does | Two more wakeups in every latency |
| Check in the process, during the run | A lock around every event, and a killed signer takes its history with it |
| Buffer the events | A kill loses the last calls, and their writes then look invented |
| One appending `write` per event | Chosen. The kernel keeps it through a kill, and orders the events of all signers of a machine |

On 13 machines, in alternating runs of 8 s at 20,000 updates/s, the p50 was 6.8, 7.5 and 7.8 ms without a history and 7.6, 7.8 and 6.2 ms with one. The p99 was 33, 25 and 21 ms against 23, 39 and 29 ms, which
that network does not separate. The signer used 0.1 cores more. The cost on one quiet machine is not measured.

One history there covered a signer killed with 99 calls open, its successor, the kill of three machines' enclaves, and a read of every sector: 3,485,363 operations in 1.1 GB, with no violation.

## Valkey under faults, on 13 machines

One run each at 20,000 updates/s. A healthy second had a p99 of 29 to 63 ms, with one of 229 ms, while the bare messages had 7 to 31 ms. Why it is that far above them was not examined; replication sends each write three more times.

| Fault | Worst second's p99 | Errors |
|---|--:|--:|
| The replicas of 3 machines killed, and restarted at once | 1,966 ms | 0 |
| All servers of 3 machines paused for 3 s | 3,244 ms | 0 |
| 3 machines partitioned for 8 s | over 5 s, for 14 seconds | 179,294 of about 440,000 |
| One machine with 50 ms of delay, for 5 s | over 5 s | 531 |

The client makes the last row worse than it must be: a connection carries 64 writes per `WAIT`, so 2 connections sustain the 1,540 updates/s of a shard only below a round trip of 83 ms.

## Valkey with 3 and 6 replicas

The stalls of 2 to 3 s above were our configuration. Each shard had 3 replicas and each write waited for all of them (`WAIT 3`), so any failed replica blocked its shard.
The fault rows now use 6 replicas, of which 3 fail. The others keep 3, Valkey's fastest layout.

At `fc328dae`, on an otherwise idle VM with 32 AMD EPYC vCPUs, at 20,000 updates/s. Three runs each, with no error and at most 0.03 stolen cores:

| Measure | 3 replicas, 60 s without a fault | 6 replicas, 12 s, 3 killed at second 2 |
|---|--:|--:|
| Resident memory / data | 5.5 | 9.6 |
| Cores | 10.9, 11.1, 10.9 | 13.4, 13.6, 13.3 |
| p50, ms | 0.82, 0.83, 0.82 | 1.10, 1.12, 1.07 |
| p99, ms | 1.7, 1.7, 1.7 | 21.9, 54.4, 31.8 |
| First second's p99, ms | 2.5, 3.7, 3.3 | 3.7, 3.4, 2.7 |
| Worst second's p99, ms | 2.5, 3.7, 3.3 | 57, 134, 77 |

With 3 replicas, the same kill had a worst second of [3.1 s](performance-0.3.0.md). Six replicas were not run for 60 s without a fault, or across machines.
