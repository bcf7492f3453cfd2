# The figures of release 0.3.0

This was that release's performance page; [docs/performance.md](../docs/performance.md) has the current figures.
Valkey's stalls under faults below came from our configuration: with 3 replicas and `WAIT 3`, any failed replica blocks its shard's writes. See [the correction](load-generator.md#valkey-with-3-and-6-replicas).

Across 13 machines, a wallet update has a p99 of 17 to 25 ms at 20,000/s, against 39 to 147 ms for Valkey. No failure of 3 machines caused an error.
**On one machine Valkey is faster, and most latency targets there and during faults are missed.**

Every figure has default settings, and goes through the public library on Tokio, from the attach on and without a warm-up. The volume has 3 million sectors on 64 arrays,
and 90% of the updates go to 1% of them. The load is open loop and every answer is verified. None was wrong, and no call failed unless a row says so. A list has one value per run; ramvault and Valkey 9.1 alternate.
Valkey does the same update (GET, a conditional SET, `WAIT 3`, TLS) on 300,000 keys, and has no rollback protection. [benchmarks.md](../docs/benchmarks.md) has the commands.

The figures are of `0b32366`, or of `c8bd9f8` where marked †. The [present release](#against-release-020) was measured only on one machine.

| setup | hardware | length of a run |
|---|---|---|
| 13 machines | 13 storage VMs with 4 AMD EPYC vCPUs and a signer with 8, joined by user-space tunnels with a 60,000-byte MTU. The bare messages' p99 drifts between 4 and 370 ms within minutes. | 60 s; 25 s with a capped link; 32 s with a kill |
| one machine | A VM with 32 AMD EPYC vCPUs, over loopback. Each round has a new cluster. | 60 s for updates, 12 s with a fault, otherwise 10 s |

| measure | target | measured | |
|---|---|---|---|
| **13 machines** | | | |
| Update p99 | | **24.7, 17.2, 19.9 ms**, with a p50 of 4.4, 5.0, 6.7 ms. The first run follows the fill, so its hot sectors start in their homes | |
| Against Valkey's 39, 147, 58 ms | 0.5 times | 0.64, 0.12, 0.35 | met in 2 of 3 |
| Against the bare messages' 13.0, 14.7, 4.3 ms, timed for 30 s after Valkey | 2.5 times | 1.9, 1.2, 4.6 | met in 2 of 3 |
| Sent per update | 9 KB | 8.8, 8.6, 8.6 KB; Valkey 4.3 KB | met |
| TCP segments sent per second | 15,000 | 12,100, 11,100, 9,200 | met |
| The signer's link capped at 2 Gbit/s; one run † | sustained | 8.6 KB per update, p99 22 ms | met |
| At 1 Gbit/s; one run † | quick refusals, 80% of the link | 16,000/s at 7.8 KB, which fills the link. The rest are refused as overloaded; an admitted update takes 1.1 s | met |
| With `keep_volume_in_memory`; one run of 170 s † | | 18.7 ms. The load had not visibly ended | |
| The signer killed: attach to first commit † | 500 ms | 401, 437, 402 ms. Twelve attaches in other runs took 301 to 744 ms | met; 4 of those 12 missed |
| The same: first second's p99 † | 3 times the steady p99 | 43, 61, 52 ms; the next five seconds have 21 to 41 | met |
| **13 machines, worst second's p99** | 3 times the p99 before the fault | | |
| The enclaves of 3 killed; the last two runs † | | 73, 54, 150, 56 ms, which is 5.6, 3.2, 12, 2.2 times. Valkey, in one run: 1,966 ms | met in 1 of 4 |
| The same: full redundancy | 2.5 times the link's [floor](repair-budget.md#13-machines) of about 9.5 s | 19.3, 17.8, 18.4 s | met |
| The enclaves of 3 paused for 3 s † | | 41, 51, 65 ms: 1.6, 1.8, 2.2 times. Valkey, in one run: 3,244 ms | met |
| 3 partitioned for 8 s † | | 79, 138, 104 ms: 4.2, 6.6, 4.5 times. Valkey, in one run: 179,294 errors | missed |
| The same, one way † | | 59, 42, 70 ms: 2.1, 1.8, 3.9 times | met in 2 of 3 |
| One with 50 ms of delay and 5% loss † | | 16, 16, 21 ms: 1.1, 1.2, 1.5 times | met |
| 3 destroyed, and [healed](../docs/control-plane.md#healing) with no operator; one run † | | 561 ms as the standbys start, then 71 to 139 ms. Two of the seconds before the fault had 430 and 506 ms | missed |
| The same: full redundancy | | at most 21.5 s after the grace period | met |
| **One machine** | | | |
| Update p99, with the hot sectors in their homes at the start | Valkey's; about 1 ms | 10.5, 7.9, 8.4 ms; Valkey 2.0, 1.9, 1.9 ms | missed |
| Its median second, the **steady p99** | | 3.1, 2.8, 2.8 ms; Valkey 1.9, 1.8, 1.9 ms | |
| Its worst second | 3 ms | 70, 48, 47 ms; Valkey 5.6, 4.6, 3.3 ms | missed |
| Cores | 5 | 7.6, 7.2, 7.3; Valkey 10.8, 11.3, 11.3 | missed |
| With `keep_volume_in_memory` | half of Valkey's | 6.6, 3.6, 4.1 ms during the background load; the last second has 4.9, 1.9, 2.4 | missed |
| Moving hot set; scans beside updates | 3 times the steady p99 | 19, 17, 18 ms; 15, 15, 17 ms | missed |
| Bursts to 100,000/s on cold sectors | 3 times the steady p99 | 48, 41, 47 ms | missed |
| 20,000 transfers/s into one wallet | 2 ms | sustained, balances conserved; p99 4.1, 4.0, 4.6 ms | missed |
| Peak writes/s | twice Valkey without TLS | 288,000, 296,000, 283,000; Valkey 304,000 in each | missed |
| The signer killed: attach to first commit; first second's p99 | 500 ms; 3 times the steady p99 | 242, 203, 204 ms; 4.4, 3.3, 3.6 ms | met |
| 3 members of every array killed: full redundancy | 6 s | 5.2, 5.1, 5.2 s | met |
| The same: worst second's p99 | 5 ms | 35, 57, 27 ms; Valkey 3.1 s | missed |
| 3 paused: slowest call | 50 ms | 29, 27, 54 ms; Valkey 3.3 to 3.5 s | met in 2 of 3 |
| 3 resumed while 3 others are killed: slowest call | 50 ms | 156, 232, 172 ms, and full redundancy after 5.2 s; Valkey 4.4 to 4.6 s | missed |
| Every enclave replaced by `upgrade`, in 38 s: slowest call | 50 ms | 41, 31, 31 ms; Valkey 4.8 to 5.0 s | met |
| One member of 1.8 GB refills; three do | 0.8 GB/s | 0.49, 0.54, 0.47 GB/s; 0.40, 0.40, 0.36 | missed |
| The same: worst second's p99 | twice the healthy p99 | 2.0, 2.0, 2.5 times; 3.2, 3.7, 2.7 | missed |

The pauses, partitions, slow machines and the fourth kill were one run of 265 s. Its [history](../docs/benchmarks.md#histories) of 8.3 million operations is linearizable. All sectors were read back after it, after the destruction, and after the first two kills.
An enclave of 31 GB has not been refilled with this release.

## Against release 0.2.0

`8123897` alternated with `81c7417` on one otherwise idle 32-vCPU AMD EPYC VM, three runs each. No call failed, and all 3 million sectors were right after every kill.

```sh
ramvault up --arrays 64 --sectors 3000000
ramvault bench --op update --rate 20000 --seconds 20
ramvault bench --op update --rate 20000 --seconds 30 --fault kill --fault-count 3 --verify
```

| measure | 0.2.0 | present |
|---|---|---|
| p99 without faults, ms | 46.9, 13.4, 11.1 | 25.3, 14.9, 13.2 |
| the enclaves' cores without faults | 5.3, 4.8, 4.6 | 5.7, 5.4, 5.2 |
| p99 with the kill, ms | 89.4, 15.3, 12.1 | 36.6, 16.9, 11.8 |
| its worst second, ms | 120, 43, 77 | 68, 66, 21 |
| until full redundancy, s | 9.8, 6.1, 5.3 | 7.4, 6.4, 5.5 |
| CPU time of the whole run, s | 1,259, 966, 964 | 1,167, 1,105, 1,152 |

Other tenants disturbed the first run of each: its vCPUs waited 464 s and 83 s, against at most 10 s in the others.

A refill was compared in the same way, at `f30f6d6`: one home of 14 million sectors (6.3 GB per member, 81 GiB in all) under 20,000 updates/s. One member was killed, and two more at 30% of its refill.
Full redundancy returned 22, 20 and 21 s after the first kill with 0.2.0, and after 20, 23 and 23 s with this release. No call failed, and every sector was right.

## Against release 0.1.0

`benchmarks/compare-commit` runs one plain Tokio client against each commit's default `up`, on one machine, for the first 30 s after an attach. The hot sectors start in their homes, and the commits alternate.
**On one machine this release is slower.** Release 0.1.0 pins and polls its members there, which no deployment does.

| commit | p50, ms | p99, ms | worst second's p99, ms |
|---|---|---|---|
| this release (`f755a91`) | 1.3, 1.2, 1.2 | 9.3, 8.9, 8.6 | 20, 20, 16 |
| release 0.1.0 | 0.8, 0.7, 0.6 | 3.5, 3.1, 2.8 | 16, 5.1, 4.6 |
| the [first version](baseline.md), without a cache array | 3.7, 2.4, 2.9 | 15.4, 9.6, 10.2 | 21, 13, 14 |

The hypervisor withheld CPU time during the first run of the two earlier commits.
[The journal](performance-0.1.0.md) has that release's other figures, among them a p99 of 0.9 to 1.3 s on 13 machines. Its largest runs, an enclave of 31 GB and a volume of 30 million sectors, have not been repeated.

## Causes of the misses

| miss | what is known |
|---|---|
| The p99 across machines | A tenth of the updates need two round trips, which is two thirds of their time, and wait for a packet twice. In the first seconds after an attach nearly all do, while the signer loads the hot sectors ([journal](relay.md#the-slowest-1)). |
| The steady p99 on one machine | The same two round trips, each of which wakes 13 processes in turn. Their bare messages have a p99 of 0.8 ms each ([journal](one-machine-limits.md)). |
| A cold start, a moving hot set, scans and bursts | A cold read costs 1.5 ms of CPU in all, and the machine sustains about 10,000 such rounds a second. |
| Peak writes | The volume thread, which waits for a CPU half of the time because members preempt it. |
| The second of a kill | The processes' exits, the seals and the first refills compete with the commits ([journal](latency-during-faults.md)). |
| Partitions and healing | With 10 machines left, every quorum waits for the slowest, which also sends refill traffic. This has not been traced. |
