# The control plane on 1,000 daemons

## Problem

No run had 1,000 daemons. On 400 busy ones, `create` failed with a broken pipe, and on 500 it spent more than half of its time in memory claims.
At 24 threads per daemon, 1,000 of them and their enclaves would also have needed nearly all of a kernel's default 32,768 process ids.

`scripts/benchmark-control-plane N` starts N daemons in their own namespaces, and creates 64 homes. All daemons share the CPUs and `/proc/locks`.
Bytes are those that all daemons receive during a step, which includes their idle 2.7 kB/s each.

## Causes

The changes landed together, so a gain is that of the phase in the script's `--timeline`.

| cost | cause | change | gain |
|---|---|---|---|
| Cubic | Each host's claim read `/proc/locks`. That lists four locks per daemon, in reads of 4 KiB, and each read walks the list under a global lock | All hosts publish, one per boot id reads, and the command passes its amounts to the others | Two rounds of claims: 9 to 12 s on 500 hosts, to 0.8 s on 1,000 |
| Quadratic | The periodic survey did the same. Its pause followed its duration, which settles with the lock saturated | The interval is 0.5 to 1 s per host of the machine | Not measured apart |
| Quadratic | A blank host fetched the layout while `create` was still sending it, and then asked all hosts about its drain | It waits while the claim lasts, and asks the first array's hosts and 32 others | That thread had 15% of all CPU time on 400 hosts, and 2.4% on 500 |
| Hosts × layout, at once | A directory without the current layout got it from every host | It downloads it from one | Not measured |
| Failure | A command started a thread per host, and each encoded 1 MB within the host's handshake timeout | It encodes first, and runs 64 large requests at a time | No such failure since |
| Threads | One for each end of each session | One `tokio` thread per daemon | 24 to 15 threads, and 519 to 15 on a controller |
| Idle | Each host asked 3 peers every 5 s, and shuffled all hosts to choose them | It draws a sample, and asks 1 while all controllers confirm its generation | With the sessions, 0.0025 to 0.0014 cores |
| Hosts × layout | Saving the layout was two thirds of a host's work per generation | A host that a generation does not affect saves within 5 s, once for several | The daemons' CPU time in a move on 1,000 hosts: 90 s to 56 s, on different machines |

The last one defers some of that time until after the command. It is safe for the reason that a failed save is: a host that restarts with an older layout ends no voter.

## Rejected, on paper

| option | why |
|---|---|
| Locks on the kernel's shared anonymous inode, which `F_OFD_GETLK` can query by range | Release 0.3.0 publishes its reservations only on memory files |
| A cheaper checksum for `state.json` | A second format, and the file would no longer equal `layout.json` |
| Each host gets only its part of the layout, with a proof of the signature | Any host can restore a lost directory or a reinstalled host today, and release 0.3.0 needs the whole. For one volume the layout is about 1 MB on any number of hosts, so the cost is linear. It does grow with volumes × hosts |

## Results

Release builds on a 32-vCPU AMD EPYC VM, alternating, before the deferred save. The hypervisor withheld CPU time in four of the six runs.

| build | daemons | withheld | `create` | idle cores each | `status` | `move` |
|---|---|---|---|---|---|---|
| before | 500 | 3 s | 17.2 s | 0.0025 | | 2.6 s, 26 MB |
| before | 500 | 193 s | 16.2 s | 0.0058 | | 12.7 s, 68 MB |
| before | 500 | 103 s | 22.6 s | 0.0034 | | 5.3 s, 35 MB |
| after | 1,000 | 4 s | 13.0 s | 0.0014 | 0.43 to 0.46 s | 4.8 s, 49 MB |
| after | 1,000 | 395 s | 31.8 s | 0.0015 | 0.9 to 1.3 s | ended by the run's time limit |
| after | 1,000 | 285 s | 27.0 s | 0.0016 | 0.5 to 1.2 s | 9.2 s, 79 MB |
| target | 1,000 | | 30 s | 0.005 | 2 s | 5 s, 50 MB |

The undisturbed run meets every target, and the move only just. A controller idles at 0.08 to 0.09 cores. A daemon had 13.5 MiB after 200 scrapes and 13.6 after 800, and 11.4 at both in another run.

With the deferred save, on 12 CPUs of a busy machine, one run each:

| daemons | `create` | its daemons' CPU time | idle cores each | `status` | `move` | its daemons' CPU time |
|---|---|---|---|---|---|---|
| 50 | 1.4 s | 6 s | 0.0023 | 0.10 s | 1.0 s, 6 MB | 5 s |
| 200 | 4.1 s | 24 s | 0.0017 | 0.16 s | 1.5 s, 8 MB | 10 s |
| 500 | 9.9 s | 64 s | 0.0015 | 0.31 s | 3.1 s, 24 MB | 25 s |
| 1,000 | 19.5 s | 138 s | 0.0013 | 0.52 s | 6.3 s, 59 MB | 56 s |

From 500 to 1,000 daemons, no time grows by more than 2.3. The move's bytes grow by 2.4, because they include the idle traffic of a longer time.

## What remains

- Every host receives each change and verifies the whole layout, which has a key and a spare address per host. That part is quadratic, and at most about a fifth of the layout at the limit of 1,024 hosts.
- Daemons that share a PID namespace each scan all of its processes in a survey. Those with distinct boot ids on one kernel each read `/proc/locks`. Neither was measured.
- A host with a hung member asks all hosts in each round.

## Wrong guess

I expected a CPU profile to show `/proc/locks`. It was under 2% there, because the daemons slept on the lock. Only the timeline showed it.
