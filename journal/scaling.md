# What would limit 1,000 arrays and many signers

On paper, from the figures in [performance-0.3.0.md](performance-0.3.0.md). Nothing here was run at that size.

## Ten times the main job, as measured

30 million sectors on 64 arrays needed no change, and attach stayed at 0.3 to 0.4 s, because it reads the cache array and not the homes. The rate did not follow:
a write with spares is 11 KB on the wire, so 200,000/s need 17.6 Gbit/s, and the signer's link carried 4.1. Packets ran out before bytes did. A cold read is 10 requests and 10 replies, and with
64 homes there is nothing to batch them with until the queue is tens of milliseconds deep.

## 1,000 arrays, one signer

| resource | growth | at 13,000 members | consequence |
|---|---|---|---|
| Handshakes at attach | 0.2 ms each | 2.6 s of CPU | Failover takes 0.3 s on 8 threads at best. Homes should attach on first use. |
| Seals at attach | one per array, about 100 messages | 100,000 messages | Parallel, but all records return through one link. |
| Descriptors and socket buffers | one per member | 13,000 | Above default limits. |
| Write-back | 3 rounds to 13 members per dirty home and second | 39,000 wakeups/s | About 2 cores, whatever the write rate. The delay should grow with the array count. |
| Batching at the homes | write rate / arrays | 20 sectors/s per home | None. Direct writes would cost 13 wakeups each at any realistic rate. |
| Cache lines per home | 65,536 / arrays | 65 | Write-back comes sooner and smaller. The line count must grow, and attach time with it. |
| Chance that some array has 4 losses | linear in arrays | 16 times that of 64 | Placement should reuse few distinct sets of hosts. |

Most rows count processes or connections, not data. Larger arrays are therefore better than more arrays: 64 arrays of 32 GB enclaves already hold 18 TB. What argues against that is refill time, which is linear in the enclave's size.

The first structural change, since made (`relay.md`), is one connection per host that carries all its members' frames, still encrypted end to end. Packets would then batch across arrays. It was rejected on one machine, where a relay adds a wakeup to every message, but on a network it removes the packet limit above.

## The signer

One lock serializes the volume's bookkeeping, at 0.5 to 1.3 us per operation, and one thread drives the cache array. Both cap a volume near a few hundred thousand writes/s however many arrays it has.
Sharding the state by home lifts the first. Several cache arrays would lift the second, but a batch is atomic only within one, and each would have to confirm ownership.

## Many signers

A volume has one writer by design: the read cache, the version counter and one-round-trip updates all rely on it. Many signers therefore mean many volumes, each owning a range of wallets.
They share hosts and nothing else, so they scale linearly until the hosts' packet rate or process count runs out. The costs:

- A transfer between two volumes is not atomic. The example signer has a [protocol](cross-volume-transfers.md) for it, which costs four round trips instead of one.
- Each volume has its own cache array, so 13 more busy processes.
- Moving wallets between volumes is a copy and a delete, which the signers must order themselves.

## The question for separate machines

One machine holds at most a tenth of 100 million sectors, and its 32 cores carry 10 signers only at a small fraction of their rate. So it cannot tell:

1. Do 10 signers at 20,000 updates/s each, on volumes that share enclaves in three zones, get 90% of linear throughput and a p99 within 1.5 times that of one?
2. Do a dead machine and a rebooted zone heal under that load, with enclaves of 16 GB, before the spares run out?

The smallest cluster is set by memory: 708 GB of tables on machines with at most 32 GiB. Three groups of 15 machines with 24 GiB hold them, and each group needs one empty machine per zone for its standby. That is 54 machines with 6 cores, and 10 signers with 8.
