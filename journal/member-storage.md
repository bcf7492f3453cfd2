# A member's cost per write

**Problem.** At peak, the 13 members of a home took 40 to 60 us per write together, against 2.5 us of tag arithmetic. The goal was 12 us. **It is missed: they take 29 to 31 us.**

All figures are from `ramvault bench --rate 0 --seconds 3` on 64 homes, 1 million sectors and a 32-vCPU Zen 5 VM.

## Cause

832 processes take turns on 32 CPUs, so each finds its memory outside the caches and the TLB. The profile showed that in plain places: 82% of the samples of
the function that wrote a cell were on one load that waited for the stores before it. `malloc`, `free` and a B-tree with one key per spare took a fifth of the time.

## Result

Old and new alternately, on a VM that ran nothing else. No run had an error or a wrong answer.

| members' CPU | before | after |
|---|---|---|
| per write | 43.5, 42.9, 39.5 us | 31.0, 30.9, 29.4 us |
| per random read | 12.8, 13.1, 12.2 us | 12.4, 12.2, 11.7 us |

The write rate moved less (266,000-306,000/s to 293,000-311,000/s), because the signer limited it.

## Each change

These are single runs on a shared VM, where everything cost about a third more. Runs of one build differ by 10%.

| change | without | with | kept |
|---|---|---|---|
| An entry's primaries in one allocation and its spares in another, indexed by version, and spares removed before the next entry is stored | 55.4 and 59.7 us | 42.0 and 43.7 us | yes |
| glibc keeps up to 16 MB of free heap until the traffic ends, instead of 128 KB (tried through `GLIBC_TUNABLES`, with 64 MB) | 42.0 us, 0.09 page faults per write | 34.5 us, 0.02 | yes |
| That, and prefetch instructions 8 cells ahead instead of loading all cells first | 43.7 us | 37.5 and 41.9 us | yes; no gain shown for the prefetch |
| Huge pages for the heap | 34.5 us | 37.9 us | no |

A spare that is superseded is wiped in place. Its block is reallocated once a third of it is unused, which bounds the memory during an outage.
With 3 members paused, finding such a spare takes a cache member 1 us per write, in three cache misses.

**What the kept heap cost.** The heap is trimmed once traffic is low, and the scrub of a table of more than about 100,000 sectors never let it be.
With 210 MB tables, an enclave had a median of 44 MB and up to 62 MB beyond its table 15 s after a load. The threshold now grows with the table: 7.5 MB and at most 8.0 MB.

**Wrong guess.** A prefetch instruction was expected to hide a random cell's latency behind the tags of the cells before it. The samples only moved to the
prefetch itself, about 230 ns per cell. That suggests page walks, which are nested in a VM; hardware counters were not available.

## What is left

| part of 42 us, on the shared VM | us |
|---|--:|
| Kernel: wakeups, `epoll`, TCP and one copy | 14 |
| Copies and wipes | 5.5 |
| Tags, including the wait for their input | 4 |
| Allocator | 3 |
| Session decryption | 2 |
| The rest: mostly code that runs once per wakeup, and is cold each time | 13 |

The members woke 0.28 times per write, so one wakeup served about 46 writes. More than half of the time is per wakeup and not per write.
Storage alone therefore cannot reach 12 us. That needs several times larger batches per home, or fewer processes.

Not built: using the decoded message's buffer as the cells. It would save one copy into memory that was just freed and is still cached,
and would separate a cell's header from its shard.

## The member alone

`examples/member_cost.rs` times one slot from a request's bytes to its answer's bytes, without sessions and system calls. Medians of three runs on a busy 32-vCPU VM, in us per request:

| sectors per request | 1 | 4 | 16 | 64 |
|---|--:|--:|--:|--:|
| cache entry | 1.9 | 2.6 | 7.2 | 29 |
| cold read, 3 million sectors | 1.1 | 1.5 | 3.6 | 15 |
| home entry | 1.9 | 2.7 | 6.0 | 27 |

A million cold reads per second in requests of 4 so take 0.3 to 0.4 of each of 13 threads, and 20,000 single cache entries 4% of one. The profile is flat: cache misses, copies, wipes and tags, and about 6% in the allocator. Removing allocations was therefore not tried.
