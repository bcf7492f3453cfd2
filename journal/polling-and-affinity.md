# Polling, CPU affinity and the commit's tail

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

Not tried: batched sends through io_uring, sending on the caller's thread, and spreading a home's members over two CPUs.
