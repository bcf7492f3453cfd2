# NBD server

Targets: 150,000 random 4 KiB writes/s and 1 GB/s sequential. Every figure here is from a 32-vCPU AMD EPYC VM that builds and
other clusters kept busy, in runs of 1 to 3 s. Only differences that repeated are treated as real.

## Design

| decision | alternative | why |
|---|---|---|
| Reply after the commit; flush is free | Buffer writes until a flush | A buffer needs a shared cache for several connections, and reports a refusal late. A commit is one round trip |
| Simple replies | Structured replies and block status | They would send holes compactly, but the volume must read a sector to know that it is a hole. No tested client needs them |
| A memory budget per connection | One shared budget | A client that stops reading its replies would keep a shared budget and block every other |
| `fchmod` before `bind`, check the mode, then `listen` | `umask`; `chmod` after `bind`; a private directory and a rename | The umask is process-wide, `chmod` follows a path that can change, and a directory shortens the 107-byte path |
| Trim zeroes partial sectors too | Round inward, as the specification allows | One code path with write-zeroes, and trimmed data never reads back |

## The server's share

To separate the server from the volume, a throwaway store completed every operation from another thread every 100 us, and did
nothing else. Three alternating runs each; CPU is that of the server's threads, per 4 KiB.

| workload, connections x depth | a task per request | one task per connection |
|---|---|---|
| random 4 KiB writes, 4 x 256 | 138,000-161,000/s, 10.9-11.7 us | 168,000-203,000/s, 6.9-7.6 us |
| random 4 KiB writes, 1 x 128 | 51,000-69,000/s, 14.1-16.2 us | 52,000-56,000/s, 10.3-11.4 us |
| 1 MiB writes, 4 x 8 | 2.4-2.8 GB/s | 1.9-2.3 GB/s |
| 1 MiB writes, 1 x 16 | 1.0-1.2 GB/s | 1.0-1.1 GB/s |
| 1 MiB reads, 1 x 16 | 1.0-1.1 GB/s | 0.76-0.86 GB/s |

The first version spawned a task per request and one for replies. Its profile was led by context switches. Running a connection in
one task saves a third of the CPU on small requests, and was chosen because that target is the harder one. It costs about a fifth
on long ones, although requests over 64 KiB still get their own task. A read's buffer has since moved into that task, which was not
measured by itself. Later runs of the chosen version gave 174,000-275,000 writes/s and 2.7-3.1 GB/s on four connections.

A 2 MiB `SO_SNDBUF` was expected to help long reads. It did not (196,000-200,000 sectors/s against 190,000-209,000), and was removed.

## Where the rest goes

CPU per sector on real clusters with a cache array, default options, sectors already written once:

| homes | workload | sectors/s | server's threads | library's threads | enclaves |
|---|---|---|---|---|---|
| 64 | 1 MiB writes, 4 x 8 | 67,000 | 16 us | 54 us | 108 us |
| 64 | random 4 KiB writes, 4 x 256 | 31,000 | 29 us | 105 us | 233 us |
| 8 | 1 MiB writes, 4 x 8 | 52,000 | 13 us | 38 us | 73 us |
| 8 | random 4 KiB writes, 4 x 256 | 38,000 | 26 us | 57 us | 109 us |
| 2 | 1 MiB writes, 4 x 8 | 85,000 | 17 us | 23 us | 45 us |
| 2 | random 4 KiB writes, 4 x 256 | 67,000 | 27 us | 29 us | 61 us |

The server's threads also run `Volume::write`, which accounts for the 10 to 15 us above the empty store: its profile is led by
`malloc`, `free`, the sector table and context switches. The server's own code is 2 to 12% of the total. The cost grows with the
number of homes, because the same open writes make smaller entries and each entry wakes 13 processes.

Library options did not help beyond the noise, so the server keeps the defaults: `max_open_entries` of 1 or 2 at the homes,
`AlwaysDirect` routing, and `omit_spares`. Turning the read cache off saved 2 to 5 us per sequentially written sector, but a
sub-sector write would then need a read from its home every time.

## Second round: scheduling

Before it, the published figures were 138,000 random writes/s, and 1,031 and 740 MB/s on four connections and one. The tables here are from fresh 32-vCPU Zen 5 VMs that ran nothing else,
with 845 enclaves and fio runs of 2 s. The VM's host matters more than any single change: the old code gave 112,000 to 133,000 random writes/s on one, and up to 159,000 on another.
So compare only within a row.

**Findings.**

- Only about 250 of the 1,024 random writes were open in the volume. The earlier conclusion, that the volume is the limit and that the routing must change, was wrong.
- Threads waited for a CPU as long as they ran, while 9 to 12 CPUs were idle. By `schedstat`, the home threads ran 3.7 s and waited 3.8 s per second, and the server's threads 1.4 and 1.7 s.
- Under sequential writes, 9 of the members' 15 CPUs were 2 to 9% idle, and the other 6 were 29 to 34% idle. An array puts 3, 3, 3, 2 and 2 members on 5 consecutive CPUs, and 15 is a multiple of 5.
- The combiner left large sets of completions to the home threads, which under random writes are busy with write-back.

**Kept.** One value per run. Sequential rates are MB/s, and random ones thousands per second.

| change | workload | without | with |
|---|---|---|---|
| The server's threads run on the callers' CPUs | sequential, 1 connection | 701, 802, 824 | 824, 905, 985 |
| | random | 112, 125, 125 | 120, 135, 138 |
| Each pass over the home CPUs rotates which get 3 members | sequential, 1 connection | 824, 905, 985 | 944, 997, 948 |
| | random | 120, 135, 138 | 111, 136, 134 |
| The home threads stay off the members' CPUs | sequential, 4 connections | 1,169, 1,162, 1,151 | 1,259, 1,302, 1,256 |
| | sequential, 1 connection | 918, 995, 1,032 | 1,038, 1,057, 1,095 |
| Active sender threads deliver all completions | random | 163, 142, 162, 138 | 146, 162, 168, 175 |
| | `bench`, 200,000 writes/s: p99, ms | 3.5, 6.6 | 1.8, 2.4 |
| 3 sender threads instead of 6 | random | 170, 157, 167, 157; p99 13 to 21 ms | 166, 177; p99 11 to 12 ms |

The rotation's gain is within the noise. It stays because it only removes an imbalance. A write's payload is no longer zeroed first, and a request within one sector allocates no set of futures.
Those two were about a tenth of the server's samples, and were not timed by themselves.

**Rejected.** Each is compared with the nearest configuration in the same run.

| option | result |
|---|---|
| Completions never go to a home thread | This variant gave the figures of the kept one above. But `bench` reads 340,000 to 351,000/s instead of 647,000 to 669,000: the combiner then wakes every reader |
| Members also use the 4 overflow CPUs | 840 to 970 and 645 to 720 MB/s, against 1,020 to 1,110 and 940 to 1,000: the home threads need those CPUs |
| Members leave their shared CPU at a tenth of the traffic, and may use the overflow CPUs | Up to 10% more on four connections, up to 10% less on one, and random writes 112,000 to 122,000 |
| One fixed CPU for each home thread | 5 to 8% more sequential writes in a calm run, and up to 11% less when the hypervisor withheld CPU time |
| One fixed CPU for each sender thread; senders that yield, or poll for 20 us | Within the noise |
| A thread and a runtime for each connection | 11% more random writes in two runs, and none in two with the kept changes; sequential unchanged |
| And another thread for its replies | 106,000 to 182,000, with no pattern that repeated |
| No read cache | 2 to 8% more sequential writes in a calm run; random unchanged. A sub-sector write would need a home read each time |
| A home's batch is 50% or 70% of its share of the open operations | Sequential writes on one connection 5 to 20% slower |
| The same at 150% | Half the rate, because every batch waits for its timeout |
| A batch waits 100 us per sector; combining from 16 open operations; 6 open cache entries; 8 eager home members | Within the noise |
| `always-direct` routing | 137,000 and 161,000, equal to the cache array's path. With a 150 us wait per sector and a thread per connection, 154,000 and 180,000 |

**What limits it now.** Sequential writes cost the members about 50 us per sector, so their 15 CPUs allow about 1.25 GB/s. One connection's 16 MiB in flight make batches of about 32 sectors,
and a request waits for the slowest of all 64 homes, so any CPU that the hypervisor withholds delays every request. Random writes level off at about 175,000/s in every variant. The cache array's thread, at about 5 us per write, is the likely cause.

**Old against new,** alternating, with `scripts/benchmark-nbd` on a VM whose hypervisor withheld 1.1 to 2.1 cores from the old build's runs and 0.4 to 1.6 from the new one's. Every verification passed.

| workload | old | new |
|---|---|---|
| random writes, 4 x 256, thousands/s | 159, 118, 114 | 132, 152, 141 |
| the same, verified | 127, 127, 111 | 119, 146, 146 |
| random writes, 1 x 128 | 56, 53, 39 | 88, 108, 91 |
| sequential writes, 4 x 8, MB/s | 1,018, 977, 1,145 | 1,113, 1,217, 938 |
| the same, verified | 731, 791, 779 | 904, 1,123, 1,099 |
| sequential writes, 1 x 16 | 633, 629, 537 | 616, 899, 724 |
| the same, verified | 663, 600, 555 | 855, 948, 743 |
| `bench`, 20,000 updates/s: p99, ms | 3.2, 3.5, 2.8 | 9.4, 8.5, 3.2 |

The last row was repeated on a shared VM. In its quiet minutes, the old signer gave 1.70, 1.52, 1.79 and 1.62 ms and the new one 1.46, 1.73, 1.92 and 2.06 ms on the same clusters. Two pairs with their own clusters gave 1.48 and 1.43 against 4.5 and 1.37 ms.
Four more alternations of the final signer on one cluster gave 2.07, 2.46, 2.12 and 2.36 ms without these changes, and 2.20, 2.03, 1.97 and 2.02 ms with them.
The slower runs of either build have single seconds with stalls of about 8 ms. They were more frequent with the new build, and their cause was not found.

**Spares.** The homes' default has since become [spares on demand](omitting-spares.md). The server keeps sending them. In five alternating pairs on a shared VM, random writes were
78, 121, 99, 84 and 119 thousand/s on demand, and 109, 145, 107, 114 and 147 with spares. One connection wrote 536, 1,110, 448, 453 and 587 MB/s, against 718, 1,107, 539, 461 and 755.

## Release 0.1.0

With pinned members, on a 32-vCPU Zen 5 VM. In 2 s runs without withheld CPU time, random writes reached 166,000 to 177,000/s, and sequential writes 1.26 to 1.29 GB/s.
These are the ranges of three runs in which the hypervisor withheld 0.4 to 1.6 cores.

| workload | connections x depth | rate | p99 |
|---|---|---|---|
| sequential 1 MiB writes | 4 x 8 | 938 to 1,217 MB/s | 57 to 74 ms |
| the same, verified | 4 x 8 | 904 to 1,123 MB/s | 48 to 63 ms |
| sequential 1 MiB writes | 1 x 16 | 616 to 899 MB/s | 40 to 57 ms |
| the same, verified | 1 x 16 | 743 to 948 MB/s | 33 to 41 ms |
| sequential 1 MiB reads | 4 x 8 | 1,320 to 1,645 MB/s | 33 to 43 ms |
| sequential 1 MiB reads | 1 x 16 | 552 to 1,600 MB/s | 16 to 54 ms |
| random 4 KiB writes | 4 x 256 | 132,000 to 152,000/s | 14 to 17 ms |
| the same, verified | 4 x 256 | 119,000 to 146,000/s | 17 to 19 ms |
| random 4 KiB writes | 1 x 128 | 88,000 to 108,000/s | 1.8 to 2.5 ms |
| random 4 KiB writes | 1 x 1 | 2,500 to 3,070/s | 0.9 ms |
| random 4 KiB reads | 4 x 256 | 111,000 to 168,000/s | 15 to 23 ms |
| random 512-byte writes | 4 x 256 | 63,000 to 83,000/s | 25 to 32 ms |
| 32 MiB trims | 1 x 2 | 1,131 to 1,673 MB/s | 71 to 94 ms |

## Third round: shared enclaves and the new commit path

One idle 32-vCPU AMD EPYC VM, 48 arrays, 1,050,000 sectors, one fio run of 1 s per figure. The new figures are [below](#performance). Release 0.3.0 on the same VM, in that table's order:
568, 677, 530 and 213 MB/s written; 1,339 and 986 MB/s read; 106,000, 22,000 and 1,800 writes/s; 96,000 and 2,100 reads/s; 48,000 short writes/s; 790 MB/s trimmed. `nbdcopy` took 3.5 and 1.3 s, and `qemu-img` 4.0 s.
So reads have gained, and deep writes hardly.

Each variant is a new server on one filled volume:

| variant | 1 MiB, 4 x 8, MB/s | 1 MiB, 1 x 16, MB/s | 4 KiB, 4 x 256, thousands/s | 4 KiB, 1 x 32, thousands/s |
|---|---|---|---|---|
| 3 senders, always spares | 840, 785 | 618, 617 | 123, 108 | 33, 30 |
| default senders | 787, 679 | 690, 594 | 133, 119 | 31, 30 |
| default spares | 843 | 666 | 124 | 31 |
| **both defaults (kept)** | 819, 797 | 671, 598 | 130, 129 | 31, 28 |
| 16 home threads instead of 8 | 771 | 636 | 112 | 31 |
| `always-direct` | 1,037 | 894 | 115 | 17 |
| `always-direct`, default spares | 1,300 | 1,087 | 138 | 17 |

The two special options gain nothing, and are deleted. Their effect with slow members was not measured.

**The bottleneck of sequential writes is the routing.** A write goes to its home only while 2,048 sectors are open and its sector has no line. The others are encoded and stored twice.
Direct writes gain 60 to 70% and meet the 1 GB/s target, but halve the rate of a shallow queue, so they cannot be the server's option. The next step is a routing hint per call, which the server sets for long requests. It is not built.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Outages

NBD clients treat `EIO` as final, and ext4 then becomes read-only. So while an array is unreachable, the server holds each request and retries it for `--timeout-seconds` (default 300).
An attempt takes up to 5 s, so the error can come that much later.

A permanent error of one sector ends the retries of its whole request. A read is answered at once. A write or trim first waits for its open attempts, so that a later read settles it.
A request has at most 8 MiB open at a time, so one with that much held has not tried its remaining sectors.

A later write that overlaps a held one waits for all of it. Give the client a longer timeout than the server's, for example with `nbd-client -timeout`.

### Disconnects

Every request of a closed connection, even an unread one, is ordered before any write that is sent after the close and acknowledged. So it cannot overwrite what the client writes after it reconnects.
A stalled server cannot tell which of two connections was closed first. If both still take replies, overlapping writes of the younger one get `EIO`. If neither does, the older one runs first.

| the client | its unanswered requests |
|---|---|
| sends `NBD_CMD_DISC`, or shuts down only its sending side | finish, and are held during an outage |
| closes the socket without `NBD_CMD_DISC` | stop. Any of their sectors may have changed |

### Limits

| limit | value | beyond it |
|---|---|---|
| connections | 32 | closed at once |
| payload held per connection, at least 4 KiB a request; a trim counts its length, up to 8 MiB | 32 MiB | the server stops reading that connection, until the client closes it; then it takes what the socket's buffer holds, and runs those writes first, within another 32 MiB |
| sector operations open on the volume, besides the last attempts of failed reads | 8,192 | they queue |
| retries while the volume is unavailable | `--timeout-seconds` | `EIO` |
| retries while the volume is overloaded | the same, and at least 30 s | `EIO` |

### Performance

The targets are 150,000 random 4 KiB writes/s and 1 GB/s sequential. **Both are missed for writes on the large volume.**

Each figure is one fio run of 1 s, with fio and all enclaves on one idle 32-vCPU AMD EPYC VM; repeated runs differ by up to 25%. The large volume is `up --arrays 48 --sectors 1050000`, and the small one `up --arrays 3 --sectors 70000`.
The server had 3 sender threads and always sent spares; its defaults measure the same. `scripts/benchmark-nbd` runs such workloads, and also verifies the data.

| workload | connections x depth | large | its p99 | small |
|---|---|--:|--:|--:|
| sequential 1 MiB writes, first fill (a whole pass) | 4 x 8 | 852 MB/s | 175 ms | 605 MB/s |
| sequential 1 MiB writes | 4 x 8 | 802 MB/s | 72 ms | 949 MB/s |
| | 1 x 16 | 516 MB/s | 58 ms | 874 MB/s |
| | 1 x 1 | 243 MB/s | 6.4 ms | 283 MB/s |
| sequential 1 MiB reads | 4 x 8 | 1,801 MB/s | 34 ms | 2,275 MB/s |
| | 1 x 16 | 1,436 MB/s | 22 ms | 1,813 MB/s |
| random 4 KiB writes | 4 x 256 | 105,000/s | 17 ms | 160,000/s |
| | 1 x 32 | 31,000/s | 2.1 ms | 33,000/s |
| | 1 x 1 | 1,800/s | 1.0 ms | 2,200/s |
| random 4 KiB reads | 4 x 256 | 224,000/s | 9.4 ms | 286,000/s |
| | 1 x 1 | 2,300/s | 1.1 ms | 2,600/s |
| random 512-byte writes | 4 x 256 | 90,000/s | 19 ms | 149,000/s |
| 32 MiB trims | 1 x 2 | 882 MB/s | 97 ms | 752 MB/s |

On the large volume, `nbdcopy` reads all 4.3 GB in 2.6 s and writes 1 GiB in 1.0 s. `qemu-img convert` writes 1 GiB in 3.4 s.

A 1 MiB request waits for the slowest of all homes, so one connection is the most sensitive to a withheld CPU. After `up --cache-cpus`, the server uses the CPUs that are set aside for the signer.
The journal has the profiles and the options that were tried.

## Cold writes

The routing hint is `Volume::write_cold`, which the server uses for requests of 512 KiB or more. One idle 32-vCPU AMD EPYC VM, 64 arrays, 1,100,000 sectors, one fio run of 2 s per figure. The earlier figures are from the VM above.

| workload | before | with the hint |
|---|---|---|
| 1 MiB, 4 x 8, MB/s | 819, 797 | 1,534, 1,526 |
| 1 MiB, 1 x 16, MB/s | 671, 598 | 1,189 |
| 4 KiB, 4 x 256, thousands/s; it gets no hint | 130, 129 | 147 |

At a depth of 1, requests of 1 MiB wrote 200 MB/s, and requests of 448 KiB, which get no hint, 218 MB/s. So the hint gains nothing for a lone request, and may cost a tenth.
