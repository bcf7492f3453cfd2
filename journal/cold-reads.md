# A cold read asks every member

A tenth of the updates read their sector from its home first, so those reads set the p99. A read asked exactly 10 members and waited for the slowest of them.
After three round trips it asked the other three.

Asking all 13 had been [tried before](polling-and-affinity.md) on one healthy machine, and was within the noise. I measured it again on 13 VMs at 20,000 updates/s,
with two signers that differ in this rule alone, alternating, for 10 s from an attach. The network was slow then: the bare messages' p99 was 18 to 24 ms.

| p99, ms | 10 members and a hedge | all 13 |
|---|---|---|
| healthy | 90, 106, 107 | 133, 116, 98 |
| one machine with 50 ms of delay and 5% loss | 318, 337, 341 | 120, 180, 117 |
| the same, from the fifth second on, per second | 48 to 81 | 13 to 71 |

I had expected a gain on a healthy network too, and there is none. It costs up to 40% more received bytes and 0.4 to 0.9 cores on the members.

**Decision: ask all 13**, because the main job is also measured while machines fail. A full batch of 128 sectors is limited by the link, and still asks 10.

On one machine, the first 10 s after a cold start have a p99 of 15 to 19 ms, against 3.2 to 3.7 ms in release 0.1.0. This rule was my first suspect, so I timed both rules alternately:
15.8, 13.5 and 16.3 ms with all 13, and 10.7, 11.4 and 18.6 ms with 10. The ranges overlap, and the medians differ by about a third of the gap.
[A later profile](one-machine-limits.md) found the rest: the machine cannot wake that many unpinned members.

## Rounds

**Problem.** Each cold read was one packet to each of 13 enclaves, so 2,000 reads/s sent 26,000 packets/s, [three times the commits'](shared-enclaves-across-machines.md). A writer's own limit of two open requests merges nothing, because 64 arrays each have one.

| option | verdict |
|---|---|
| Share the commit's packets | Impossible in the default layout: the cache array has its own enclaves |
| Ask 10 members | Saves 23% at most, and gives up the result above |
| Count the open rounds of a thread | A silent array's round never ends, so it needs a timeout anyway |
| **While a read is open, a thread's next commands wait for its answer or one round trip** | A lone read never waits, and the interval follows the network and the members' load |

A userspace link with a round trip of 2 ms joined the signer to a local cluster of 1 million sectors, on 12 CPUs of a busy machine. The signer had a read cache and 2 home threads, as on 8 cores. The link's process is a bottleneck, as the tunnels were. One run each, at 20,000 updates/s:

| interval | hot: p50; p99, ms | thousand packets/s | uniform: p50; p99, ms |
|---|---|--:|---|
| none | 9.4; 33 | 39 | 46; 90 |
| half a round trip | 3.7; 10.7 | 33 | 25; 44 |
| **a round trip** | 3.6; 10.1 | 30 | 16; 30 |
| the same, with 1 home thread | 3.4; 9.1 | 26 | |

About 21,000 of those packets are the commits', by estimate, so the reads' share is halved. Over loopback, with 8 home threads on 32 idle vCPUs, it changes little: 100,000 reads/s had a p99 of 7.5 against 8.1 ms, and 188,000 against 216,000 packets/s.

Only the arrays of one thread share packets. Homes were sorted by a lane of four, but an enclave has at most two, so two threads could each have both. They are now sorted by the lane's low bits first.

## The read cache of a large volume

The default of 49,152 sectors holds the hot 1% of 3 million. On 10 million it holds less than half, and the others are cold reads. It now grows to 1/64 of a volume that does not fit, within an eighth of the available memory. This was not measured by itself.
