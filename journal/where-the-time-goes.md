# Where the time goes

**The question, which one machine cannot answer.** Loopback has no link to fill and no round trip, and all members share its CPUs. On separate machines, how far are an update, the signer's load and a refill from their limits, and what do the machines wait for?
The smallest setup with one member of each array per machine is 13 storage machines and a signer. A second signer lets each run start on a machine that has been idle for 50 s.

## Method

13 storage VMs with 3 vCPUs and two signer VMs with 8, all AMD EPYC, joined by user-space tunnels that use those vCPUs. The MTU is 60,000 bytes. Nothing uses a disk. The volume has 3 million sectors on 64 homes, with default settings.
`ramvault bench` runs 20,000 updates/s and checks every answer. `network-floor` gives the limits: the 10th of 13 replies to bare messages, and the rate of a download. Each machine logs `/proc/stat` and its interface's counters twice a second.
The load's progress is the signer's resident memory, and a refill's the time of each member's vote in its host's log. Stolen time is CPU time that the hypervisor withheld.

## Before the changes

`5bf34ebc`, whose data path is that of release 0.4.0, one run each. The idle round trip was 3 ms. No answer was wrong. **These VMs were starved**: the hypervisor withheld 5 to 56% of a signer's time, and up to 56% of one storage machine's.

| phase | took | limit, and how it is counted | ratio |
|---|---|---|---|
| An update with a read cache, two runs | p50 9.7, 10.1 ms; p99 36, 28 ms | Bare messages before each: p50 5.2, 6.6; p99 12, 17 | 3.0, 1.6 |
| Loading the volume beside the updates | half 43 s, 90% 64 s, all 73 s | 12.5 GB at the signer's download rate of 0.38 GB/s: 33 s | 2.2 |
| The same reads without updates | about 30 s | | about 1 |
| Refill after the enclaves of 3 machines are killed | half of the members 12.4 s, 90% 20.1 s, the last 21.3 s | Each survivor sends 1.7 GB, at the median machine's all-to-all rate of 0.35 GB/s: 4.9 s | 4.3 |

| median machine, up to the 90% | user | kernel and tunnels | idle | stolen | MB/s received; sent |
|---|--:|--:|--:|--:|---|
| the signer during the load, with its polling | 17% | 34% | 29% | 20% | 199; 186 |
| a storage machine then | 4% | 12% | 71% | 12% | 16; 20 |
| a joiner during the refill | 11% | 25% | 48% | 20% | 82; 1 |
| a survivor then | 8% | 24% | 60% | 7% | 78; 84 |

**The machines mostly wait.** The refill uses a quarter of the links, and the load swings between 40 and 370 MB/s. The three joiners finished within 0.1 s of each other, and the last members were last because a host refills four arrays at a time. The first array took 2.5 s.

### The stages of an update

A throwaway build stamped each update, in seconds 5 to 12 of the first run above. A cell is the mean of the fastest 90%, and then of the calls around the p99, in ms. Of the slowest 1% of all updates, 94% read a home.

| stage | the value is in the signer | it is read from its home |
|---|---|---|
| the generator's timer, and the task's start | 0.37; 0.77 | 0.37; 0.85 |
| the call reaches the volume thread | 0.13; 0.52 | 0.13; 0.43 |
| the read reaches the home thread | | 0.38; 1.71 |
| **it waits for the previous round of reads** | | **2.06; 3.29** |
| the first reply | | 3.59; 6.70 |
| the tenth reply | | 1.58; 3.18 |
| the value reaches the task | 0.21; 0.67 | 0.57; 1.73 |
| the write reaches the volume thread | 0.08; 0.39 | 0.11; 0.31 |
| **it waits for an entry** | **1.03; 2.02** | 0.88; 1.58 |
| ten socket writes | 0.80; 2.16 | 0.74; 1.44 |
| the first acknowledgment | 3.19; 6.77 | 3.17; 6.79 |
| the tenth | 1.74; 4.31 | 1.76; 2.88 |
| the result reaches the task | 0.68; 1.57 | 0.68; 1.69 |
| **p50; p99** | **8.4; 19.2** | **16.3; 32.6** |

The network has 60 to 63% of either column. Waiting for a round or an entry has 12 to 18%, and the handoffs between threads 14 to 18%: a wakeup that takes 50 us on an idle VM takes 0.1 to 0.7 ms here.

With 56% of the signer's time stolen, bare messages had a p99 of 392 ms, and 18,021 of 1.8 million updates were refused at `max_open_operations`. Valkey's one run followed a large signer's exit on the same VM, which stalls its traffic, and so ranks nothing.

## After one flow control

`c94546bb` on 15 other VMs, with a round trip of 2 ms and little stolen time. No call failed.

| phase | took | limit | ratio |
|---|---|---|---|
| Refill, two kills | half 6.6, 5.8 s; 90% 10.7, 9.3 s; the last 11.5, 9.8 s | 1.7 GB at 0.33 GB/s: 5.2 s | 2.2, 1.9 |
| The same with a fixed window of 64, 160 and 400 ranges | 11.0, 13.4, 13.6 s | | |
| The load | half 34 s, 90% 61 s, all 69 s | 12.5 GB at 0.36 to 0.54 GB/s: 23 to 35 s | 2 to 3 |

| median machine, up to the 90% | user | kernel and tunnels | idle | stolen | MB/s received; sent |
|---|--:|--:|--:|--:|---|
| the signer during the load | 20% | 37% | 38% | 5% | 197; 182 |
| a joiner during the second refill | 20% | 42% | 35% | 2% | 159; 1 |
| a survivor then | 18% | 43% | 36% | 3% | 148; 176 |

The refill no longer waits for its window. Three later kills took 12.5 to 15.2 s, and one took 33.5 s while a single survivor had 48% of its time stolen.

**A faster load is a slower update.** Bare messages have a p99 of 6 to 11 ms, and of 149 ms beside a bare download of 0.41 GB/s. The update's seconds have a p99 of 15 ms without a load, about 25 at 160 MB/s and about 42 at 250.

### A 28 GB enclave

`fdec31b8`, one run, with the [earlier setup](shared-enclaves-across-machines.md#the-rebuild-of-28-gb), except that five signers had 4 vCPUs. Half of the members voted after 201 s, 90% after 306 s and **the last after 317 s**; release 0.4.0 had needed 378 s on faster links.
The median machine's all-to-all rate was 0.25 GB/s, so the limit is about 140 s and the ratio 2.3. One joiner downloaded only 0.03 GB/s in that test. Joiners and survivors were 65% idle, at 0.13 GB/s.
The last 37 s had no updates. For about 15 s all six signers had p99s of 0.3 s or more, and the busy one refused 2,494 of 6 million calls. That is not traced. The volumes were not read in full afterwards.

## Against release 0.4.0

`22dfb759` alternated with `9a66ad0d` on a third set of VMs, which held both volumes, without standbys. **In each run, the worst storage machine had 27 to 57% of its time stolen.** No answer was wrong, and all 3 million sectors of the new volume verified at the end.
The [results](../docs/performance.md#on-13-machines) have each run. In the first three rounds, the new code's attach followed a refill and the old code's did not, so three more pairs ran without kills.

| refill | half, s | 90%, s | the last, s | a survivor's idle time | its MB/s sent |
|---|---|---|---|---|---|
| 2 ms, 0.4.0 | 17.8, 17.9, 9.2 | 31.5, 29.5, 16.5 | 34.0, 31.4, 17.4 | 59, 54, 51% | 55, 59, 100 |
| 2 ms, new | 12.4, 9.2, 15.6 | 19.0, 14.4, 24.5 | 20.3, 15.0, 25.7 | 50, 52, 56% | 90, 123, 78 |
| 10 ms, 0.4.0 | 21.5, 17.0, 14.3 | 36.1, 28.3, 24.9 | 38.8, 30.4, 26.9 | 63, 64, 61% | 49, 62, 69 |
| 10 ms, new | 8.5, 7.1, 5.6 | 14.3, 11.8, 10.3 | 15.0, 12.4, 11.3 | 48, 45, 39% | 120, 150, 167 |

The tail is at most 1.5 s with the new code, and the three joiners finish together. At 2 ms, the new code's second and third refills ran beside an unfinished load. At 10 ms the signer had a read cache.

## What stands in the way

| missed target | obstacle | the measurement that shows it |
|---|---|---|
| Refill in 7 s; 28 GB within twice the limit | With ten voters, [each must send and decode its share](bugs/slow-voter-decodes-its-full-share.md), so the slowest sets the rate. A range also costs [three times the CPU](bulk-cpu.md#what-stands-in-the-way) of the roofline | A larger window gains nothing. The median survivor is 39 to 56% idle while the busiest is 17 to 22% idle |
| The load in 40 s | It shares the signer's link and CPUs with the commits, and [yields to them](flow-control.md#on-13-machines) | 30 s without updates; 50 s at the price of a p99 of 47 ms instead of 31 |
| The update within twice the bare messages | A tenth of the updates have [two round trips](update-latency.md#what-stands-in-the-way), and the load lengthens both | The stages above. More packets lengthen the round trip by the wait that they save |
| No refusal after a pause and a crash, at 20 ms | A lagging member fetches [eight times the bytes that it missed](catch-up-pipeline.md#results) | On a VM that ran nothing else, two runs of `d99b78e6` refused nothing, with a slowest call of 0.45 s. A third, on a contended host, refused 5,294 calls. At 10 ms all three refused nothing |
| One machine | See [the tail on one machine](tail-on-one-machine.md#what-stands-in-the-way) | |
