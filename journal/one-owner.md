# One owner in the signer

**Problem.** `VolumeState` sat behind a mutex that `update` took inside `poll`. Four kinds of thread delivered results, and rate meters chose the route. That needed a combiner and an erasure barrier,
and nothing tested its interleavings. `Options` exposed both writers' raw settings, some of which panicked a thread. b8009caf is the last commit with that driver.

**Decision.** One thread owns the state, runs the cache array and stores every result ([architecture](../docs/architecture.md#the-signers-threads)). It matches the old driver at 20,000 updates/s, **and halves the peak**.

Figures are from `ramvault bench` with Tokio and the system allocator, on 64 homes and 640,000 sectors, on one 32-vCPU EPYC VM over loopback. Ranges cover three runs of 2 or 3 s, with the builds alternating.
Such short runs overstate cold reads. The final build also has the other changes of the same day: eviction, the (13, 7) cache code and the entry size rule.

## Result

| load | old driver | one owner |
|---|---|---|
| 20,000 updates/s: p50; p99, ms | 1.10-1.31; 2.6-3.1 | 1.28-1.40; 3.2-3.3 |
| the same: cores, signer + members | 3.0 + 3.9 | 3.2 + 3.6 |
| the same through `update_many` | | 1.13-1.50; 2.8-3.5 |
| 20,000 writes/s | 0.83-0.94; 2.0-2.1 | 0.81-0.86; 1.8-2.7 |
| 20,000 transfers/s into one wallet | | 1.26-1.45; 51-88, and 3.1-4.2 in the second second |
| 100,000 writes/s | 1.4-1.6; 4.9-6.1, on 8.5 signer cores | 2.3-2.4; 77-83, and 3.2-12 in the second second, on 5.7 |
| peak writes/s | 311,000-386,000 | 159,000-192,000 |
| peak random reads/s | 372,000-411,000 | 213,000-223,000 |

The targets of 1 ms on 5 cores for updates, and 2 ms for transfers, are missed. The stall in the first second after an attach was not traced. One candidate is the background load of the lines, which the volume thread decodes.

## Options

**The first version** (c2e51284) wrote a whole round to the sockets at once, woke every task itself, and passed each home command on immediately.

| | old driver | first version |
|---|---|---|
| update p50, ms | 1.15-1.26 | 1.63-1.74 |
| peak writes/s | 324,000-375,000 | 72,000-90,000 |
| peak reads/s | 396,000-414,000 | 155,000-175,000 |

**Who writes to the cache array's sockets.** A write that wakes a member takes about 25 us, so a round keeps the thread from its calls for 0.3 ms, and an update meets that delay twice more than before.

| option | update p50, ms | signer cores |
|---|---|---|
| first version: whole rounds on the volume thread, no sender threads | 1.65-1.97 | 3.4 |
| first version: every job on a sender thread | 1.14-1.27 | 5.2 |
| **one write per iteration; sender threads from 16 sectors** | 1.23-1.40 | 3.2 |
| the same, from 64 sectors | 1.45-1.62 | 2.8 |
| the same, every write on a sender thread | 1.37-1.51 | 4.2 |
| the same, 32 open entries instead of 4 | 1.40-1.79 | 3.4 |

One write per iteration was compared with whole rounds only on an oversubscribed host: 2.4-2.6 against 3.3-4.2 ms. A separate thread for the cache array was not built, because it adds two handoffs to every commit.

**Batching a home's commands.** The wrong guess was that the writer's own rule, two open requests, would grow the batches. It does so only if the homes are the bottleneck. The volume thread is, so commands arrived one by one and each woke
13 members. The old rule is back as one formula. On a busy host it took packets per write from 1.16-1.35 to 0.44-0.68, and CPU time per write from 136-172 to 88-110 us.

**Waking tasks.** Sender threads wake batches of 8 or more. They get only the wakers, never a result, so `wait_erased` needs no barrier. It was measured alone only on the oversubscribed host, where the noise hid any difference.

**A pool of wiped sector buffers** (10235563). `free` was about a sixth of the volume thread's samples at the peak. With the pool, peak writes were 159,000-192,000/s, and without it 165,000-178,000/s. It was removed.
The other figures of the final build include it. Prefaulting was not built.

**Polling.** In the first version, turning it off changed nothing: p50 1.60-1.68 against 1.63-1.74 ms, because the thread was never idle. It was not measured again on a quiet host, and keeps its released default.

## What limited the peak

The volume thread, at about 4.6 us per operation. Its profile is flat cache misses: the reply's slot, the sector table, and wiping and freeing bodies, part of which the old driver left to other threads.
Going further needs the state sharded by sector, which makes a batch or a transfer span owners. That was wrong: [moving the deliveries](one-machine-limits.md) to the sender threads regained most of it.

## `update_many`

Transfers through `read` and `write_batch` reached 1,043/s into one wallet, at 35 attempts each. The function of `update_many` runs on the volume thread, so a lock passes to the next transfer without a handoff, and a whole queue joins one entry.
Sectors are loaded before they are locked. The cost is that a slow function delays every caller. A [bug](bugs/direct-write-on-an-old-kept-sector.md) added the rule for kept sectors.

## Concurrency tests

`shuttle` runs the real owner, mailbox and replies against model arrays, in 4,000 schedules per test. `loom` was not tried. Splitting the mailbox's compare-and-swap before a sleep into a load and a store fails all five tests.
