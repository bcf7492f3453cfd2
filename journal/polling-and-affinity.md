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
