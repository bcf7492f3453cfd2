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
