# The CPU time of a refill

**Problem.** Once a refill's window was open, 13 machines with 3 cores needed 10 to 11 s where their links need 5. The survivors used 18% of their CPUs in user space, 23% in the kernel and 19% in the tunnel, and a larger window did not help.
Separately, the [rebuild of 28 GB](shared-enclaves-across-machines.md#the-rebuild-of-28-gb) had both lanes of each joiner in the kernel for 170 s.

All runs below use 13 network namespaces on 6 or 8 CPUs of a VM with a load average of 30 to 100. Equal builds differed by up to 70% in CPU time there, so counts and shares of one profile decided.

## Where the time goes

Three joiners, 16 homes, no delay, 14 to 20 us per sector in the survivors and 4 to 6 in the joiners:

| share of the lanes' samples | % |
|---|--:|
| `sendto`, with the delivery to the receiver and its wakeup | 24 |
| `recvfrom` and `epoll_wait` | 12 |
| Reading the table, with its tags | 9 |
| Decoding and the checksum | 8 |
| The sessions' cipher | 7 |
| Copies; wipes, of which the stack's is 0.8 | 4; 4 |
| The allocator | 4 |
| Page faults and backing the tables | 1 |

No function has more than 7%. Most of the rest is spread over code that runs once per message. **The guess that copies and wipes were worth removing was wrong again:** the largest single one has 1.3%.

## Fewer packets

A range of 128 sectors took about 40 packets: 12 with shards, 9 or 10 fetches, about 7 other requests and notices, and 12 acknowledgments.
On the 13 machines, the survivors' kernel and tunnel took about 110 us per packet for the updates alone, and 70 us for the refill's additional ones, which are larger. That suggests a cost that is mostly per packet.

A joiner now opens up to four ranges that have the same decoder at once, and the decoder starts their gathers in one step. Their requests and notices then share frames.

With a fixed limit of 24 ranges per array, a round trip of 6 ms and 500,000 sectors, alternately:

| | one range at a time | batches of four |
|---|---|---|
| Packets per range | 45.1, 41.7 | 30.9, 27.7 |
| Survivors, us per sector | 20.9, 20.8 | 16.9, 12.3 |
| Joiners, us per sector | 7.5, 7.2 | 6.3, 4.6 |
| Until the joiners had their bytes, s | 4.8, 4.2 | 4.0, 3.1 |

A batch is at most a sixth of the array's limit, so nothing changes below 12. On the loaded VM the host's own window rarely exceeded that, and the packets fell only from 38 to 41 to 35 to 39.

**On the 13 machines it has shown no gain.** With the host's own window, joiners received 76, 101, 132 and 130 MB/s with batches and 115, 57, 130 and 114 without, but the two volumes had different placements. At 130 MB/s a joiner received 3,800 to 4,900 packets per second instead of 6,000.

| option | why not |
|---|---|
| Consecutive ranges from one decoder | Joiners share a decode only if they choose the same decoder, also across releases, so the batch could not follow each window. A window of two on a slow link would use one decoder. A batch of ranges that are one decoder count apart changes no choice |
| Longer ranges | Released members number the ranges, and refuse a longer fetch |
| Holding a fetch until another one joins it | A session carries one every 8 ms |
| A fetch without headers, which the stripe has too | 7% of the bytes and no packet, for a new message. Not built |

[An earlier attempt](refill.md#a-second-attempt-at-08-gbs) at batches gained nothing. It ran on loopback with a core for each member, where a packet is cheap.

## Who backs a table

A virtual machine returns its free pages to the hypervisor. The first touch of a huge page then took 1.4 to 6.6 ms here, instead of 0.1.
A joiner's table was backed from its first range on. But a joiner that waits for the repair budget stores live writes, each of which can fault a huge page in the lane.

To get such pages, a script took the recently freed memory before the restart. With 1,000 updates/s and 472 MB per joiner, the seconds spent on huge pages were:

| memory | backed from | lanes | other threads |
|---|---|--:|--:|
| recently freed | the first range | 0.37, 0.04 | 0.29, 0.16 |
| | the join, on one thread | 0.03, 0.03 | 0.25, 0.23 |
| returned to the hypervisor | the first range | 3.04, 1.97 | 0.17, 0.68 |
| | the join, on one thread | 2.15 | 1.50 |

A second run of the last row got recently freed pages. So the lanes took 74 to 95% of the slow faults. The 28 GB are 14,000 huge pages, and two lanes need 170 s for them at 24 ms each, which is within [what was measured](polling-and-affinity.md) on such machines.
**That is only an inference.** A later rebuild of 28 GB without this change took 317 s and showed no saturation in the kernel, and none has run with it.

A joiner's table is now backed from its join, when the pages of its predecessor are most likely still present. An enclave has one queue and at most three threads, and tables that are being refilled go first.
A table waits for its first range if the machine lacks the memory. A candidate gets no live writes, and still waits.

Backing all tables at the join was tried before, with a thread for each. In a C program that backs 96 tables, another thread's `mmap` waited 41 and 309 ms on average beside 96 threads, 5 and 11 ms beside three, and 0.25 ms beside one.
A lane waits for the same lock whenever its heap grows, which glibc did in steps of 128 KiB. The step is now 4 MiB. In a whole run under `strace`, the lanes called `brk` 1,180 and 1,861 times before, for 1.5 and 2.5 s, and 30 and 23 times after, for 0.08 and 0.07 s.

**Cost.** A joiner's memory is resident sooner, and up to three threads compete with its lanes meanwhile. With slow pages the lanes still take their share of the faults.

Small pages until a table is backed would make a lane's fault cheap. Not built: the kernel collapses them by copying, and frees the old ones without a wipe.

## What stands in the way

The roofline of about 4 us is missed by three times or more. Twelve packets with shards and their acknowledgments remain for each range, and each byte is tagged, encrypted, copied twice by the kernel, decrypted and decoded.
A gain of more than a few percent needs fewer and longer ranges, and so a new numbering of them.
