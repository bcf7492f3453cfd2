# The figures of release 0.1.0

They were taken with a `bench` that pinned its threads, prefaulted its heap and warmed up, against members that were pinned and polled, so no user got them.
[docs/performance.md](../docs/performance.md) has the current ones.

## Targets on one machine

`benchmarks/run --seconds 8` on one 32-vCPU Zen 5 VM with 125 GB: loopback, 845 enclaves, 3 million sectors, 90% of operations on 1% of them, default settings.
`bench` pins the signer's threads and prefaults its heap, which the library does not do by itself. Update rows follow 8 s of warm-up, and write rows 1 s. The kill row runs for 26 s and the pause row for 9 s.

A list has one value per run, in the same order in every row. The runs are of `5b9f96a`, except those marked *, which are single `ramvault bench` runs of `68b59f4`. The hypervisor withheld at most 0.14 cores.
When it withholds about one core, update p99 is 2.7 to 3.1 ms.

| measure | target | measured | |
|---|---|---|---|
| Valkey's best write p99 at 20,000/s, with TLS | | 1.29, 1.14, 1.19 ms | |
| Write p99 at 20,000/s | 0.5 ms; half of Valkey's | 0.81, 0.38, 0.46 ms; 0.62, 0.34, 0.38 times | met in 2 of 3 |
| Write p99.9 | 2 ms | 1.4, 4.3, 1.4 ms | met in 2 of 3 |
| Update p99 at 20,000/s | 1.2 ms; Valkey's write | 2.03, 1.41, 1.25 ms; 1.57, 1.24, 1.05 times | missed |
| The same over a new signer's first 8 s | | 4.4, 2.6, 4.0 ms | |
| Cores for updates | 6 | 8.2, 7.7, 7.5 | missed |
| With polling off | 3 | 6.7, at a p99 of 1.44 ms | missed |
| 3 enclaves of every array killed: p99, longest gap | 3 ms, 20 ms | 2.0 ms, 7.5 ms. Worst second 14 ms; no error; fully redundant after 22.5 s | met |
| 3 of every array paused for 5 s | 3 ms, 20 ms | 2.6 ms, 23 ms. Worst second 20 ms; no error | gap missed |
| 200,000 writes/s, p99 | 2 ms | 5% refused, 1.9 ms, 7.6 ms. Without warm-up*: 10.6, 6.3, 6.2 ms, none refused | missed |
| Peak writes/s | 600,000; twice Valkey without TLS | 423,000, 500,000, 425,000; 1.82, 1.66, 1.46 times | missed |
| CPU per write at peak | 25 us | 54, 44, 54 us | missed |
| Valkey's peak with TLS; without | | 159,000, 196,000, 169,000; 233,000, 300,000, 291,000 | |
| 50,000 writes/s on one sector, p99 | 1 ms | 0.46 ms | met |
| Cold reads/s, sequential and random | 500,000 | 656,000 and 561,000 | met |
| A lone cold read, against its bare messages | 1.5 times | 0.63 ms, 1.9 times | missed |
| Failover, attach to first commit | 500 ms | 448 ms; 197 and 186 ms* | met |
| 2 million writes/s offered | refusals, no collapse | 455,000/s served*; the rest refused as overloaded | met |
| Bursts to 100,000 updates/s | bounded queues | p99 39 ms, no error | met |
| Other traces, p99, without warm-up | | moving hot set 6.5 ms, strides 0.8 ms, scans 9.3 ms, deletion sweep 5.1 ms | |

The cache array carries about 215,000 writes/s. A steady 235,000/s is refused by about 4% for the first seconds, while the volume switches to direct writes.

| miss | cause |
|---|---|
| Update p99, the lone read, and cores | 10% of updates are cold. A cold read is 10 messages to sleeping processes, at about 130 us of CPU each for both ends ([profile](polling-and-affinity.md)). |
| 200,000 writes/s | The cache array's thread needs 4.5 us per write, so it is 90% busy ([profile](sender-threads.md)). |
| Peak writes | A write is 11 KB of shards, and about half of a member's time is per wakeup ([signer](throughput.md), [members](member-storage.md)). |
| The gap after a pause | It is in the second in which 195 members resume at once ([journal](latency-during-faults.md)). |

| other measure | result |
|---|--:|
| `up` | 1.4 s |
| Cores of the full, idle cluster | 0.26 |
| An enclave's memory beyond its table at rest, including 5 MB of shared code | 6.7 to 8.0 MB |

## Against the first version

The [baseline](baseline.md) writes directly to the homes. It and the current code were timed alternately, three times each, on a 32-vCPU AMD EPYC VM with 3 million sectors and no warm-up.
This was done twice. The second time the hypervisor withheld 0.4 to 11 cores.

| | baseline | `5b9f96a`, 30 s of updates | baseline, contended | `68b59f4`, contended, 60 s of updates |
|---|---|---|---|---|
| Write p99, ms | 5.8, 9.3, 9.0 | 0.64, 0.83, 0.79 | 32, 25, 22 | 3.3, 2.9, 2.0 |
| Update p99, ms | 14.2, 18.7, 16.0 | 2.5, 2.7, 2.3 | 59, 36, 34 | 5.1, 7.7, 3.6 |
| Update cores | 22.2, 21.8, 21.6 | 7.4, 7.6, 7.4 | 14.7, 16.4, 17.4 | 7.7, 7.9, 7.7 |
| Peak writes, thousands/s | 129, 114, 135 | 372, 356, 334 | 76, 73, 92 | 217, 229, 283 |
| Random reads, thousands/s | 136, 122, 137 | 656, 614, 582 | 98, 92, 106 | 401, 453, 478 |

## Refill on one machine

A 32-vCPU AMD EPYC VM, one array with 1.34 GB per member, no pacing, from SIGKILL to 13 voters; three runs of `c46feeb`. `scripts/benchmark-refill` measures it, and [journal/refill.md](refill.md) has the profile.

| measure | target | measured | |
|---|---|---|---|
| One joiner | 0.8 GB/s | 0.38 to 0.40 GB/s, limited by the decoders' threads | missed |
| Three joiners against one | 1.5 times | 1.33 to 1.46 times | met |
| Update p99 in the worst second of a refill, against the second before | 2 times | 1.3 to 1.7 times. This is weak evidence: with one home, the healthy figure is 9 to 13 ms | met |

## Separate machines

13 storage VMs and a signer VM, AMD EPYC with 4 or 8 vCPUs and 4 GiB per vCPU, joined by user-space tunnels with a 60,000-byte MTU. A figure is from one run unless it is a range.

| network | measured |
|---|---|
| Round trip, p50 and p99 | 1.65 and 5.0 ms for the 8-vCPU storage VMs; 2.2 and 7 ms for the 4-vCPU ones |
| Into the joiner's VM from the others | 2.86 Gbit/s |
| All to all, per VM | 1.89 to 3.33 Gbit/s |
| The signer's link | 3.1 to 3.2 Gbit/s. On an earlier set of such VMs it saturated at about 35,000 packets/s |

### A 31 GB enclave

One array of 70 million sectors, 31.4 GB per member, under 20,000 updates/s. The members ran `c46feeb`.

| measure | result |
|---|---|
| One joiner | 155 s. That is 1.9 times the floor of its link, 81 s; the target is 2.3. Against the fastest link, 4.07 Gbit/s, it is 2.7 times |
| Two more restarted after 65 s | The first votes after 144 s, and all 13 after 206 s |
| Bytes per link, one joiner | Each voter sent 27.5 to 30.5 GB and received 26.4 to 33.5 GB. The joiner received 32.6 GB |
| Bytes per link, three joiners | Each voter sent 49.4 to 50.4 GB and received 42.1 to 44.7 GB. The joiners received 45.9, 32.8 and 33.3 GB |
| Load | No error in 560 s; p50 51 ms, p99 222 ms. A typical second's p99 was 88 to 118 ms when healthy and 109 to 165 ms during a refill |
| Verification afterwards | all 70 million sectors |
| Resident memory | 1.44 times the data; the target is 1.5 |

### 64 arrays

**The targets of 3 round trips, and 5 during faults, are missed.** The faults are 3 VMs paused, 3 partitioned one way, and 3 destroyed and replaced.

| run on 3 million sectors | p50 | p99 |
|---|---|---|
| 500 updates/s | 7.2 ms | 14.8 ms |
| 5,000 updates/s | 4.5 ms | 13.6 ms: 6 round trips |
| 5,000 updates/s during the faults; no error, every sector verified | 4.2 ms | 30 ms: 14 round trips. Worst second 189 ms |
| 10,000 updates/s | 7.9 ms | 51 ms |
| 20,000 updates/s, 4 runs | 164 to 246 ms | 0.9 to 1.3 s; one run had 1% refused |
| 20,000 writes/s, 4 runs | 5 to 35 ms | 32 to 780 ms |
| 20,000 writes/s with `--write-routing always-cache` | 5.4 ms | 17 ms. With updates, that setting failed 4.8% |
| `chaos --existing` at 20,000 updates/s during the faults: no violation in 8.06 million operations, 0.12% of updates failed, every sector verified | 139 ms | 868 ms |

| run on 30 million sectors | result |
|---|---|
| 20,000 updates/s | p50 393 ms, p99 1.15 s; 0.1% refused, and 1.2% without warm-up |
| 200,000 updates/s offered | 23,000 to 28,000/s served |
| Attach to first commit | 0.35 to 0.41 s |
| Resident memory | 1.69 times the data on `5f86042`, which never trims the heap of a table this large. The current code keeps at most 8.0 MB beyond such a table, and has not been run at this size |

Cold reads appear to exhaust this network's packet rate: each is 20 packets, and few share a home. [journal/scaling.md](scaling.md) works out the limits beyond these sizes.
