# 100 million sectors, ten signers and three zones

Ten signers reached 93 to 100% of linear throughput, and the median signer's p99 was 1.2 to 1.5 times that of one alone. A dead machine, a killed signer and a rebooted zone lost no acknowledged write, and healed with no operator.
**The zone's outage failed calls on most signers, and healing took 6 to 9 minutes.**

## Ten times the main job, as measured

30 million sectors on 64 arrays needed no change, and attach stayed at 0.3 to 0.4 s, because it reads the cache array and not the homes. The rate did not follow:
a write with spares is 11 KB on the wire, so 200,000/s need 17.6 Gbit/s, and the signer's link carried 4.1. Packets ran out before bytes did. A cold read is 10 requests and 10 replies, and with
64 homes there is nothing to batch them with until the queue is tens of milliseconds deep.

## The question for separate machines

One machine holds at most a tenth of 100 million sectors, and its 32 cores carry 10 signers only at a small fraction of their rate. So it cannot tell:

1. Do 10 signers at 20,000 updates/s each, on volumes that share enclaves in three zones, get 90% of linear throughput and a p99 within 1.5 times that of one?
2. Do a dead machine and a rebooted zone heal under that load, with enclaves of 16 GB, before the spares run out?

The smallest cluster is set by memory: 708 GB of tables on machines with at most 32 GiB. Three groups of 15 machines with 24 GiB hold them, and each group needs one empty machine per zone for its standby. That is 54 machines with 6 cores, and 10 signers with 8.

## Rehearsal on one machine

54 daemons and 10 signers in network namespaces, with 5 million sectors and 200 updates/s each. A tenth of the size did not fit beside the machine's other work.

| finding | outcome |
|---|---|
| Free standbys forced further groups onto the empty hosts, and left slots without a standby | [Fixed](several-volumes.md#free-standbys-do-not-decide-where-homes-go) |
| A directory without the current layout got it from every host at once, timed out, and reported no volume | Fixed. In the last rehearsal it still kept two signers from starting |
| `create` reserves a spare per sector while that fits, which is 2.8 times the table, so the first volumes would take the room of the later ones | Open. The run passes `--spare-limit` |
| The zone's reboot stalled all volumes for up to 5 s, and 3 of 8 signers had refusals | I blamed the load average of over 100, because 3 volumes on 12 idle cores had none. The real run had them too |

## Setup

`97550d61` with the signer's changes up to `fc2c68ba`. AMD EPYC VMs, joined by user-space tunnels with a round trip of 2 ms, a 60,000-byte MTU, and no further delay between zones. The hypervisor withheld 6 to 9% of the median storage machine's CPU time, and over 30% of the worst one's.

    ramvault create --arrays 16 --sectors 10000000 --spare-limit 90000    # nine more with --hosts-from
    ramvault bench --seconds 0
    BENCH_SECONDS=24 FLOOR_SECONDS=5 benchmarks/run-signer scale VOLUME OUTPUT INDEX START 1 5 10 1 5 10 1 5 10

Each home enclave had 53 or 54 members and 16 GB. Seven cache arrays shared three further groups, and three shared the homes' enclaves. No volume fitted in its signer. The fills ran at once, and took 112 to 436 s.

**The first attempt failed.** It had 64 homes per volume and `--spare-limit 20000`. That limit also applied to the cache array, which has 65,536 lines, so one slow member paused a whole volume's writes, and 3 of 10 fills failed.
The rehearsal had scaled the lines below the limit, and so missed it. I created the volumes again, with fewer and larger homes so that the limit exceeded the lines. Since `fb63ca76` the cache array has a spare for each line. The run took 330 core-hours, 130 of them before the second fill.

## 1, 5 and 10 signers

Each run lasts 24 s from the attach, at 20,000 updates/s per signer. The same signers then send as many bytes as bare messages. A cell has one value per round; [the rows](../benchmarks/signers.csv) have every signer.

![Throughput and p99 against signers](../docs/signers.svg)

| signers | 1 | 5 | 10 |
|---|---|---|---|
| updates/s, % of linear | 100, 100, 100 | 100, 99, 93 | 100, 98, 93 |
| the median signer's p50, ms | 9, 10, 9 | 10, 7, 8 | 9, 10, 9 |
| the median signer's p99, ms | 54, 62, 35 | 55, 38, 48 | 66, 80, 51 |
| the first signer's p99, ms | 54, 62, 35 | 53, 38, 34 | 58, 46, 63 |
| the slowest p99 without the second signer, ms | | 103, 50, 70 | 490, 228, 115 |
| the bare messages' p99 at the median signer, ms | 4, 4, 4 | 7, 7, 14 | 7, 6, 9 |
| the median second's p99 in the last 12 s, median of all runs, ms | 22 | 19 | 20 |
| the storage machines' cores, with the scrub of all volumes | 7 | 14 | 23 |

- **The second signer's VM was starved.** It lost 31% of its CPU time, and its bare messages had a p50 of up to 2 s. It had every one of the 541,566 refusals, and explains the missing throughput.
- The targets are met for the throughput and the median signer, and missed for the slowest ones. One signer's own p99 varied by a factor of 1.8, so the ratio is not precise.
- The p99 is about ten times that of the bare messages, also with one signer. It includes the cold start, and a cold update has two round trips.
- The first and the last signer began each run 5 s before the others, by a mistake in my script. So the first had 19 of its 24 s beside them.

## Faults at 200,000 updates/s

Each signer ran `bench --seconds 600 --history FILE --verify`. All were outside the zone that failed. The reboot killed the zone's processes and gave each machine a new boot id. Latencies are the median of each second's p99, as a range over the nine sound signers.

| second | event | p99, ms | failed calls | recovery |
|--:|---|---|---|---|
| 0 | healthy | 12 to 75 | 0 | |
| 25 | A machine is destroyed | 13 to 23 | 0 | Full redundancy after 354 s, with the grace period of 30 s |
| 192 | A signer is killed, beside a `bench --standby` on its machine | | 97 were open | The standby's first commit after 91 ms |
| 393 | A zone is cut off for 40 s, which leaves 10 voters | 48 to 175 | 4,913, on one signer | |
| 433 | That zone reboots | 25 to 276 | **84,426, on six signers** | Full redundancy after 516 s, of which 166 under this load |

The ten histories have 210 million operations and no violation: no lost or stale write, no double spend, and no answer from a fenced signer. Nine volumes were read in full from their members, with no wrong answer.
The starved signer lost 64% of its CPU time, failed 2.2 million calls in all phases, and did not finish reading its volume. The killed signer left its history, but no latencies.

| open problem | what is known |
|---|---|
| Refusals in the zone's outage, 0.08% of the calls | 98% were `Overloaded`. Two thirds came 7 to 13 s after the reboot, on six signers. A stall of 0.8 s uses up a signer's 16,384 open operations. Its cause was not traced |
| Healing moves 30 to 50 MB/s per machine | The standby's threads were not saturated. [One enclave's refill](shared-enclaves-across-machines.md#the-rebuild-of-28-gb) is slow too |
| Slow machines start standbys | During the first fills, members that lagged on VMs with half of their CPU time withheld caused about 600 activations. In the simulator, a delay of 1 s causes none, and a member that handles only a fifth of its messages does if they queue for 20 s |

## The earlier estimates

| estimate, for release 0.3.0 | measured |
|---|---|
| Many signers scale linearly until the hosts' packets or processes run out | They do up to ten. The storage machines used 23 of their 324 cores |
| Each volume adds 13 busy processes | None: volumes share enclaves, and no machine had more than three. A busy volume adds about 1.7 cores in all |
| A write is 11 KB on the wire | 18.5 KB per update with 10+5, which is 3 Gbit/s, in 26,000 packets/s and on 2.8 cores. A hot set of 100,000 sectors is probably too large for writes to share a write-back |
| Larger arrays are better than more arrays, except for the refill time | Not compared. Each member is charged 4 MiB, and 650 arrays made `layout.json` 10 MB |
| Attach does not grow with the volume | 77 to 297 ms with 10 million sectors and 16 homes |

These remain estimates, because no signer has run 1,000 arrays:

| resource | at 1,000 arrays |
|---|---|
| Seals at attach | 100,000 messages, whose records return through one link |
| Write-back | 39,000 wakeups/s and about 2 cores, whatever the write rate, with no batching at the homes |
| Cache lines | 65 per home, so write-back comes sooner and smaller |
| The signer | One thread drives the cache array, which caps a volume at a few hundred thousand writes/s. Several cache arrays would lift that, but a batch is atomic only within one |

A volume has one writer by design, so many signers mean many volumes. A transfer between two needs a [protocol](cross-volume-transfers.md) of four round trips, and moving wallets is a copy and a delete that the signers must order.
