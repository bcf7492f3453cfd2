# One connection per host

## Problem

On 13 storage VMs of 4 cores and a signer VM of 8, joined by user-space tunnels with an MTU of 60,000, 20,000 updates/s had a p99 of 667 to 1,680 ms with a connection per member, and 49 to 852 ms with the optional relay of 0.1.0.
The tunnel costs CPU for each packet, and a signer with 845 connections sent 28,000 to 43,000 a second. That relay had two timers (0.5 ms and 150 us), a socket pair per member, two threads per host and no priorities.

All figures below are from those VMs unless stated, with 3 million sectors on 64 arrays, and 90% of the updates on 1%. The **floor** is `network-floor`: 1,000 rounds/s of 11.5 KB to 13 machines, until the 8th reply.
Each row is a single run, timed from attach, so differences under about 30% of a p99 are noise. About one floor run in five had a stall of 70 to 165 ms. Other changes landed between the tables, so compare only within one.

## Design

| question | choice | rejected, by argument |
|---|---|---|
| What clocks the link? | A marker at the end of each packet, which the relay answers | A timer delays an idle link. Nagle's algorithm waits for delayed ACKs, has no priorities, and a proxy acknowledges on the relay's behalf |
| How does an old relay answer? | The marker opens and closes a stream to a port without a member, which 0.1.0 answers with a close | A new chunk type would need a negotiation, and two clocks in the client |
| Can a read pass a write on one stream? | No: it raises the priority of the bytes ahead of it | Frames may be reordered, but a write can be half sent |
| How do replies share a packet? | The relay sends once every member that got a frame has replied, after 1 ms at most ([250 us at first](#the-slowest-1)) | A window in that direction would need packets that only acknowledge |
| Which port? | The last free one of `ports`, taken after the members have theirs, and reported in the host's status | In the layout it would need a signed generation for each upgraded host. The control port is closed to signers |
| What if the relay is silent? | Dial directly after 500 ms, and keep the old session until the new one is established | Closing first would turn a slow link into an outage |

## The window

Homes were still written back after 1 s here, at 12 to 15 KB per update. Runs of 10 s; the floor's p50 was 2.6 to 3.6 ms, and its p99 164 ms before the first row, 160 ms before the second and 7.4 ms after the last.

| link | p50, ms | p99, ms | p99 of the last full second | packets/s |
|---|---|---|---|---|
| the relay of 0.1.0 (with the older `bench`) | 18.8 | 202 | | 15,600 |
| windows of 4, 2 and 1 packets for commits, reads and write-backs | 7.5 | 41 | 13 | 16,000 |
| 2, 1, 1 | 11.0 | 104 | 24 | 11,500 |
| 3, 1, 1 | 7.5 | 72 | 16 | 13,300 |
| 8, 2, 1 | 7.5 | 44 | 17 | 15,800 |

A window below the writer's number of open entries is a second queue in front of each commit, and a larger one gains nothing. So commits get 4, the number of open entries.
Reads got 1 in the end, so they join the commits' packets: that saved about 2,000 packets/s, and a read waits about 1 ms for it.

Wrong guess: that BBR's pacing delays the bursts. With CUBIC the floor's p99 was 8.3 and 8.6 ms, and with BBR 5.8, 7.0 and 6.6 ms. The congestion control is left alone.

## What was left was not in the link

With the (13, 7) cache code and write-back on eviction, the bytes fell to 8.8 KB, but the p50 rose to 12 to 15 ms. Timers at each stage showed that a commit waited 3 us for the link at the median, and that a marker's round trip was 3.0 ms.
A member's acknowledgment took 4.7 ms, and a commit 6.5 ms. There were two causes.

1. **Sender threads.** An entry of 16 sectors went to another thread to be encoded, came back, and went there again to be sent. Waking a thread is slow in these VMs, and a send to a relay takes only 9 us.
2. **Open entries bunched.** When three commits arrive together, the first new entry takes every waiting write, and the next two take one each. The small ones catch up with the large one, so the pattern is stable: one entry per round trip.
   An entry now waits until it has half as many writes as are uncommitted. That spaces the entries without a timer.

Runs of 10 s; the floor was 2.4 and 4.9 ms before, and 2.6 and 6.0 ms after.

| open entries | size rule | read window | sender thread | p50, ms | p99, ms | packets/s |
|---|---|---|---|---|---|---|
| 3 | none | 2 | yes | 11.9 | 48 | 13,800 |
| 4 | half | 1 | yes | 12.4 | 46 | 11,600 |
| 6 | a third | 1 | yes | 12.2 | 42 | 13,300 |
| 3 | none | 2 | no | 10.2 | 50 | 14,500 |
| 4 | half | 1 | no | 8.7 | 33 | 12,200 |

The size rule gains nothing while the sender thread is in the way. Runs of 22 s without it, with a read window of 1; the floor was 2.3 and 4.7 ms after.

| open entries | size rule | p50, ms | p99, ms | p50 of the last 5 s | median wait for an entry | packets/s |
|---|---|---|---|---|---|---|
| 3 | none | 7.3 | 31 | 6.4 to 9.1 | 0.83 ms | 12,300 |
| **4** | **half** | 6.1 | 30 | 4.6 to 5.4 | 0.48 ms | 13,700 |
| 6 | a quarter | 5.0 | 28 | 4.0 to 4.3 | 0.21 ms | 18,000 |

Six entries are faster here, but exceed the 15,000 packets/s that leave the tunnel headroom. The p99 of a whole run is set by its first seconds, in which the hot set is read from the cache array:
by second it was 45, 30, 25, 20 and 18 ms, and 10 to 17 ms from the tenth on.

## A capped link

The floor was 2.7 and 5.3 ms under the first cap.

| signer's link | updates/s | p99 | errors | sent per update |
|---|---|---|---|---|
| 2 Gbit/s | 19,990 | 45 ms; 14 to 19 ms after 5 s | none | 8.7 KB |
| 1 Gbit/s | 8,231 | 5.3 s | 39,000 refusals and 129,000 timeouts | 15.0 KB |

At 1 Gbit/s the backlog made writes bypass the cache array, and each hot sector gave up its line: it was sent to the cache array and then to its home. Reads waited 10 s behind those writes.
That rule relieves a saturated cache array, but behind relays all arrays share the connections. So there a sector keeps its line, and only sectors without one go directly, which is the fewest bytes for both.
On one machine, with 13 hosts, 8 arrays and the relays' port capped at 1 Gbit/s:

| under a backlog | updates/s | timeouts | refusals | sent per update |
|---|---|---|---|---|
| every write bypasses the cache array | 12,289 | 15,576 | 52,030 | 10.2 KB |
| none does | 15,757 | 0 | 43,174 | 7.9 KB |
| **only sectors without a line do** | 15,878 | 0 | 41,480 | 7.7 KB |

On the VMs at 1 Gbit/s, the last rule gave 15,944 updates/s at 7.8 KB each, with 58,201 refusals and no timeout.
An admitted update still takes a second there, because `max_open_operations` admits 16,384.

## The share of background writes

It was 32 KiB of a packet in all runs above. Filling the volume then took 99 and 144 s, against 37 s with the relay of 0.1.0, because three such packets per round trip were the limit. Uniform writes in a closed loop, for 8 s:

| share | writes/s | sent | median commit in the cache array meanwhile |
|---|---|---|---|
| 32 KiB | 35,400 | 291 MB/s | 7.5 ms |
| **128 KiB** | 72,000 | 544 MB/s | 12.1 ms |

Write-backs at 20,000 updates/s are about 1 KB per packet, far below either share. The runs above were not repeated with the larger one.

## Faults

One run of 72 s without an error. Healthy seconds had a p99 of 12 to 20 ms, with one of 42 ms, and the second after attach had 293 ms. The floor afterwards was 2.3 and 72 ms.

| fault | worst second's p99 |
|---|---|
| one machine 30 ms slower, with 3% loss, for 7 s | 16 ms |
| 3 machines paused for 7 s, and the recovery | 32 ms |
| 3 machines partitioned for 6 s, and the recovery | 40 ms |

## The slowest 1%

The p99 of 60 s from an attach was 18 to 25 ms, against a floor of 4 to 9 ms. Those are 12,000 updates, and the first second alone has 20,000.
So the start decides the figure: a successor reads 15,000 lines in that second, besides its 2,000 reads from homes.

### Method

A throwaway build logged about 20 kinds of timestamp in the signer and the relays, and a script joined them into stages for each update.
These VMs were noisier than the earlier ones. The hypervisor withheld a fifth of the signer's CPU time in both samples, and the floor's p50 moved between 3.3 and 11 ms within minutes. Eight consecutive runs with one switch changed in each had a p50 of 5.5 to 13 ms, and showed nothing.
Replacing the signer's VM did not help. So steady-state switches changed every 190 or 250 ms **within one run** of 15 to 20 s, and each update counts for the setting at its start. Starts were compared in alternating runs of 2 to 5 s.

Wrong turn: four settings of 250 ms have a period of 1 s, and the fourth was the slowest in four of five such runs. Probably something on the machine repeats every second. Rows marked * are from those runs.

### Where the time went

Means in ms, of updates that read their home. Before and after are different runs, with a marker's round trip of 2.6 and 2.7 ms in the steady state.

| stage | steady, before | after | seconds 1 to 3, before | first second, after |
|---|---|---|---|---|
| the call reaches the volume thread | 0.14 | 0.24 | 0.37 | 0.45 |
| the home's thread sends the read | 0.18 | 0.23 | 0.61 | 0.33 |
| it waits for a packet | 1.20 | 1.07 | 1.83 | 1.34 |
| the 10th reply | 3.38 | 3.66 | 3.96 | 3.90 |
| back to the volume thread, and to the caller's function | 0.48 | 0.68 | 0.98 | 1.15 |
| the write waits for an entry | 1.02 | 0.84 | 2.31 | 1.63 |
| encoding, until the 10th relay's packet | 0.93 | 0.49 | 1.53 | 0.59 |
| the 10th acknowledgment | 3.47 | 3.53 | 5.38 | 3.95 |
| the caller runs | 0.39 | 0.32 | 0.74 | 0.60 |
| **p50** | 10.7 | 10.6 | 16.1 | 13.1 |
| **p50 of those that read a line** | | | 20.4 | 12.9 |

- The hosts are not the cause. A member answers its relay in 0.20 to 0.24 ms at the median and 0.6 to 1.6 ms at the p99, and a storage machine is 80% idle.
- In the steady state, two round trips are two thirds of a cold update, and the two waits for a packet a fifth. Those waits are the price of 15,000 packets/s.
- The volume thread is 60% busy in the steady state and 70 to 98% in the first second. An update then waits for it five times.
- The signer's tunnel has one thread, which was 53 to 61% busy at 200 MB/s. The first second has 300 MB/s.

### Kept

| change | why | without, with |
|---|---|---|
| An entry goes to all relays in one step | The volume thread wrote one link per iteration, which suits sockets that wake a member. With 0.3 ms of other work in each, an entry needed 4 ms to leave | steady p50 10.8, 9.0 ms; p99 32, 24 ms. First second's p50, median of 4 runs: 29, 20 ms, and in a noisier period 68, 23 ms |
| A read of a line has the priority of a request | It had a commit's, started 13 packets of its own, and used up the commits' window | steady p50 9.0, 8.0 ms; p99 24, 22 ms; 7,750, 6,930 packets/s. No difference in 8 starts |
| The relay waits 1 ms for its members, not 250 us | Members take about that long, so 623 packets got 1,054 answers per second. A second answer also draws a bare TCP acknowledgment | p50 14.4, 13.4 (600 us), 13.0 ms (1.5 ms); p99 45, 34, 36 ms. TCP segments per packet sent: 1.4, 1.2 |
| `send` and `recv` run outside the link's lock | In a noisy run, the home threads waited for it 0.13 to 0.28 s per second to queue their reads | p50 6.4, 6.1 ms; p99 of cold updates 37, 27 ms. The median p99 of a slice did not change |

### Dropped

| attempt | without, with |
|---|---|
| A thread of its own for the cache array, which leaves the volume thread 20 to 35% busy | p99 of 5 s from attach, median of 12 alternating runs: 23, 30 ms; p50 7.0, 9.4 ms. A prototype had shown 38, 31 ms in 7 runs, so I nearly kept it. It adds two handoffs to every commit |
| A thread for the `send` calls * | p50 10.8, 11.9 ms |
| 6 open entries, each at least a third of the uncommitted writes | p50 8.0, 7.7 ms; the same p99; 22% more packets |
| 8 or 10 open entries * | p50 9.8, 9.5 ms; 7.7, 9.1 ms |
| A read window of 3 packets * | p50 9.8, 11.8 ms; 50% more packets |
| Reads of lines ask 10 members | first second's p50, median of 7 runs: 20.7, 20.6 ms |
| All reads ask 11 members * | p50 7.8, 7.3 ms; the same p90. A slow machine would delay reads again (`cold-reads.md`) |
| 12 open read requests for the cache array instead of 4 | first second's p50, median of 4 runs: 20, 20 ms |
| Home threads that poll; a receiving thread that polls * | p50 6.8, 7.9; 6.8, 7.9 ms |
| One home thread instead of two; no polling at all | p99 of 4 s from attach, median of 7 runs: 38, 41; 38, 44 ms |
| Stream queues that keep 4 MB of capacity *; CUBIC | one measurement each, both worse, both within the noise |

Not tried: reading 7 shards of a line and only the versions from the other members, which would cut the first second's traffic by about a fifth. Asking 10 members saves half of that, and showed nothing.

### Result

These runs include the changes of the volume and the driver that landed meanwhile, so they do not show the gain of the four changes alone. None had an error, and each sent 8.6 to 8.7 KB per update.

| run | floor's p50 and p99 before it; after it | p50, ms | p99, ms | first second's p99 | segments/s | attach, ms |
|---|---|---|---|---|---|---|
| 60 s | 2.5, 3.7; 3.0, 5.1 | 4.6 | 11.7 | 12 | 12,100 | 280 |
| 60 s | 3.0, 5.1; 2.6, 4.2 | 4.8 | 13.8 | 17 | 11,900 | 349 |
| 60 s, in a noisy period | 4.4, 14; 7.7, 18 | 13 | 67 | 56 | 7,600 | 351 |
| 25 s at 2 Gbit/s, in that period | 8.9, 17 | 12 | 52 | 68 | 7,800 | 436 |

In the quiet runs the start no longer decides the p99, which is 2.7 and 3.0 times the mean of the floors beside it. The target of 2.5 is missed.
A tenth of the updates need two round trips in series, so the rest of the gap is the two waits for a packet and the five handoffs between threads.
The hosts of the quiet runs had a grace period of 8 s. When idle, each used a tenth of a core, and its tunnel as much, probably for heartbeats; I did not measure their effect on the p99.

## Costs

- Background writes have 384 KiB per host and round trip, so bulk writes slow down in proportion to a longer round trip.
- One thread encodes and sends all commits behind relays, so the peak write rate on a fast network is that thread's.
- A local cluster keeps direct connections. A relay adds three wakeups to a round trip, and saves nothing on loopback. That was not measured.
