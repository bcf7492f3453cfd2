# Polling, CPU affinity and the commit's tail

Since release 0.2.0, `up` and `bench` pin nothing by default: see [load-generator.md](load-generator.md).

**Problem.** The target is a write p99 of 0.5 ms at 20,000/s on 6 cores. With every thread sleeping and placed by the kernel, p50 was already 0.84 ms.

All figures are from one 32-vCPU Zen 5 VM over loopback. Unless stated, they are single 3 s runs of `ramvault bench --rate 20000` on 64 homes and
640,000 sectors, in a VM that ran nothing else but whose host had other tenants. Repeats of one configuration differed by up to 1.5 times, so only larger differences mean anything.

## What the kernel charges

A throwaway C program sent 864 bytes per write to 13 processes and committed at 8 acknowledgments, with no other work. Single 2 s runs:

| members | sender | us per `send` | p50 us | p99 us | cores |
|---|---|--:|--:|--:|--:|
| sleeping, any CPU | sleeping | 24 | 501 | 875 | 2.5 |
| sleeping, any CPU, 9 eager | polling | 20 | 484 | 861 | 2.6 |
| sleeping, all on 1 CPU | sleeping | 8 | 269 | 388 | 2.0 |
| sleeping, on 2 CPUs | polling | 11 | 240 | 414 | 2.5 |
| polling with `sched_yield`, on 2 CPUs | polling | 6 | 203 | 293 | 3.0 |
| polling with `sched_yield`, on 3 CPUs | polling | 6 | 134 | 235 | 4.0 |
| polling, a CPU each | polling | 7 | 168 | 263 | 14.0 |

The sender pays 18 us for each idle vCPU that it wakes. Members that share a CPU cost one wakeup, and polling on 3 CPUs is as good as on 13.
The guest's haltpoll driver was loaded but had `guest_halt_poll_ns` = 0, so it did not help.

## Design

- In a local cluster on 16 CPUs or more, the 8 cache members that a commit waits for share 2 CPUs and poll. The other 5 share a third and sleep, because their messages are further apart than the polling time.
- Each home's members share one CPU, so a cold read costs one wakeup instead of ten.
- A member leaves its shared CPU under bulk traffic, and stops polling when a yield shows that a compute-bound process is on its CPU.
- The signer's cache thread polls for 500 us after a command.

Members on separate machines gain nothing from sharing, so `ramvault create` sets no affinity and no polling.

## The tail, and three wrong guesses

With the members placed, p50 fell to about 0.45 ms, but p99 stayed near 2 ms, and the generator's own timer was 0.6 to 1.1 ms late at p99. On 64 sectors, which need almost no write-back, p99 was 0.72 ms.

| guess | test | result |
|---|---|---|
| page faults as the read cache grows | the first touch of each 2 MiB does take 0.7 ms here, so `body_reserve.rs` moved allocation to a background thread; also ran without a read cache, and without allocator purging | p99 1.85 to 2.35 ms: no gain could be measured |
| the volume's lock | logged every wait and hold above 300 us | under 20 ms in total per run, and almost no long holds |
| members preempt the signer | ran the whole signer on CPUs without members | p99 1.94 ms: no gain |

What helped was keeping the signer's threads off *each other's* CPUs. The likely cause, which was not traced, is that the guest scheduler takes a halted vCPU for a
preempted one, and so queues a woken thread behind a running one. A home thread then encodes 64 sectors on the CPU of the caller or of the cache thread.
The library cannot know which CPUs are free, so `Options::cache_thread_cpus` and `home_thread_cpus` are empty by default. `bench` takes them from the local cluster's layout.

## Each change by itself

`--op write`, one value per run:

| configuration | p50 us | p99 us | cores |
|---|---|---|---|
| defaults | 542, 376, 453, 554 | 1,377, 927, 1,039, 1,691 | 4.7 |
| no affinity for the signer (`--no-affinity`) | 347 | 2,008 | 4.5 |
| the signer sleeps (`--polling false`) | 429 | 1,202 | 4.7 |
| the signer and the members sleep (also `up --polling-us 0`) | 958, 695 | 1,877, 1,655 | 3.8, 4.0 |
| the same with no affinity at all (`up --cache-cpus 0`) | 860, 741 | 1,871, 1,649 | 4.1, 4.4 |
| sleeping, `--cache-cpus 2`, `--max-open-entries 1` | 696, 745 | 1,507, 1,599 | 3.2, 3.1 |

Polling by the members is the gain: about a third of the latency for 0.8 cores. Without polling, affinity saves a little CPU and no latency.
The signer's own polling changes nothing measurable at this rate, because its thread is rarely idle.

## Against the targets

| measure | target | measured | sectors |
|---|---|---|---|
| write p99; p99.9 | 0.5 ms; 2 ms | **miss**: 1.45 ms; 3.1 ms | 3,000,000, 5 s |
| update p99 | 1.2 ms | **miss**: 3.1 ms, and 2.3 ms in the last second | 3,000,000, 8 s |
| cores | 6 | writes 5.0; updates 9.7, a **miss** | 3,000,000 |
| cores with polling off | 3 | **miss**: writes 3.1 to 4.0, updates 6.7 | 640,000 |
| 50,000 writes/s on one sector | p99 1 ms | 0.67 ms | 640,000 |
| attach to first commit, after a crash at 20,000 updates/s | 500 ms | 176 and 207 ms | 640,000 |

These short runs start with an empty read cache, so a quarter or more of their updates are cold reads, against a tenth in the steady state.
A cold read is 10 messages to 10 processes that have not run for milliseconds. Updates took 3.5 cores more than writes for about 4,000 cold reads per second, or about 85 us per message and reply.
With over 1% of updates cold, the update p99 is a cold read's tail. The writes' remaining time is the cache thread's rounds: it spends about half its time in `send`, and sends about 5,000 rounds per second.

Not tried: batched sends through io_uring, and sending on the caller's thread.

## Second round: cold reads, and what the stalls were

### What the VM does by itself

- A thread that only spins loses up to 1.3% of its time in gaps over 100 us. A timer wakes an idle vCPU 35 to 140 us late at the median.
- The hypervisor withholds 0 to 2.7 cores, changing by the minute. In calm minutes the generator is 0.1 ms late at p99 and update p99 is 1.4 to 1.6 ms. With one core withheld, they are 1.0 and 2.7 to 3.1 ms.
- The kernel's DAMON thread holds one CPU for 5 to 100 ms twice a second, walking the mappings that 845 processes share.
- The first touch of a huge page that the hypervisor has not backed takes 10 to 35 ms.

The last one was ours to avoid, and explains why `body_reserve.rs` gained nothing: the encoder's and the sockets' buffers faulted too. It is removed. `bench` and `nbd` touch the heap before they attach, and turn purging off.
At 100,000 writes/s, p99 was 5.0 ms with that and 18.6 ms without, and the generator's lag 0.08 against 10 ms. A first version allocated 4 MiB blocks, and was suspected of leaving gaps; the stall that suggested it had another cause.

### A cold read

2,000 uniform reads/s, 2 s per row. Each row adds to the one before, except where it says otherwise.

| configuration | p50 us | cores |
|---|--:|--:|
| a home's members on one CPU | 1,321 | 4.5 |
| the home thread polls while a read is open | 1,161 to 1,182 | 4.8 to 5.2 |
| instead two home threads that always poll | 1,153 | 4.8 |
| instead no address randomization | 1,023 | 4.7; rejected, as it weakens the enclave |
| Reno instead of BBR | 1,202 | 4.8; no gain, not kept |
| members on 3 CPUs | 781 | 4.3 |
| members on 5 CPUs | 691 | 4.2 |
| members on 10 CPUs | 641; 707 without the polling | 4.2 |

**Wrong guess** of the first round: that one wakeup for ten members is cheaper than ten. A member that has slept for 30 ms needs about 60 us for one read, mostly in first touches of its pages, so ten in turn cost more than the wakeups save.
Five CPUs were chosen because none then has more than 3 members, so a read can do without a stalled one.

### Other attempts, at 20,000/s

| change | with | without | verdict |
|---|---|---|---|
| The `stable` notice waits 350 ms for the next write-back instead of 10 ms: cores for updates | 8.9, 7.8 | 8.8, 8.5 | kept: it removes a third of a home's write rounds |
| Home threads poll: update p99, ms | 3.0, 1.57 | 2.9, 1.81 | kept; costs up to 0.8 cores |
| Lazy members get committed entries every 3 ms instead of every 1 ms: write p99, ms | 0.71, 0.58 | 0.51, 0.56 | removed |
| A read asks all 13 members: update p99 with 0.6 to 1.2 cores withheld, ms | 3.4, 2.2, 2.5 | 3.1, 2.7, 2.9 | removed: within the noise, for 0.5 cores and 30% more packets |

**Why 6 cores are missed.** Of about 8, the cache thread and the members that poll take 3.5, and the generator 0.35. The 2,000 cold reads per second are 20,000 messages at about 130 us each for both ends, which is 2.6.
Write-back and the scrub are the rest. Turning polling off does not touch the last two.
