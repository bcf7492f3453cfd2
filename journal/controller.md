# The controller

## Problem

135 of this journal's first 425 bugs, classified by a model from their titles, had one cause: the layout and the record both defined membership, and each host and command decided alone, in code that no simulator ran.
Each host asked every other host of its arrays once a second, with a new connection, thread and handshake. On one machine, 200 idle daemons used 11 cores, and hosts more than 250 ms apart never healed.

## Decision

`ramvault-control` has two state machines without I/O. A `Controller` turns reports into orders, and a `HostAgent` follows them as far as its own layout permits. An order can only start or end a candidate on a standby, or ask for a handover from one, and the array decides each. So a controller needs no agreement and no stored state.

The options below were argued, not measured.

| question | option | verdict |
|---|---|---|
| How many sessions? | One, with the first live controller, as first planned | No. A controller is a storage host, so its death is a case to heal, and the next one would start its timers late. A host that cannot reach the first would report to another that hears nobody else |
| | The second controller forwards to the first | No. It covers that partition, but a forwarded report needs its own signature |
| | One with each of five | Chosen. All five have warm timers, and a host follows the one that hears the most. Among equals it prefers one that has run for a grace period, so that a controller in a crash loop delays nothing |
| Which channel? | `rustls`, as first planned | No. Commands must still speak the Noise channel to daemons of 0.3.0, so it would be a second stack, with a second copy of the tickets and the rotations. A [key per host](host-keys.md) is one more signature in the present one |
| Who may kill a replaced enclave? | The controller | No. One host could then claim a `min_release` and kill live voters. The host still asks the others itself, and only while it has such an enclave |
| Does a group's slot return at once? | Once every array has filled | No. The filled successors would follow the log meanwhile, and one stuck array would hold all. The slot takes one standby in all arrays, and each returns when it can |
| Who limits a machine's enclaves? | The agent, as first built | Deleted. It cannot see a successor at the spare address, and the supervisor has the same rule |
| Five acceptors for the layout? | | Not built. Array 0's hosts are already at most 15 however large the deployment is, and changing them needs a joint majority with daemons of 0.3.0 |
| Each host gets only its part of the layout? | | Not built. Every command and `status` take the layout from any host. A host gets only the changed arrays instead, and checks the signature of the whole that it builds from them |

## What the simulator found

| seeds | cause |
|---|---|
| 1 of 4,000 | A real livelock, which the old rule had too. A new candidate counts as filling until it learns that its domain is full. Two such standbys cancelled each other in turn, and the third, which had capacity, never started. A stalled standby now gives way only to one that has ranges |
| 26 of 145 | The model: a replaced voter learns the record on a new session, and the simulated network had none |
| 7 of 1,500 | The model: a slot that moves to another port of the same host needs a successor there |
| 15 of 1,758 | The model: a standby's candidate never copies from a live member, also once the layout has given it the slot. The supervisor already ends it. Also, the model's `move --dead` ignored the other slots' standbys |
| 2 of 30,000 | Real: each array counted its own unanswered orders, so one slot took two standbys of a full machine, and one array stayed down. A slot now takes only the standby that it has in another array |
| 2 of 30,000 | The model gave a slot the address of a standby that a host with an older layout had just filled. It now waits for that enclave |
| 1 of 30,000 | Real, and open: in a 4+1 array, a voter on a dropped standby filled the domain of a slot that was down, and could not hand over without that slot. With 10+3 it takes three such slots. The oracle exempts it, and the README lists it |

After those changes, seeds 0 to 14,999 passed, in 371 s on 3 threads. No million has been run.
No forged order and no mutation of the controller or the agent made a live voter end, because the arrays refuse. So the mutation for that oracle changes the supervisor's model.

## Measurements

200 daemons in network namespaces of one busy 32-core machine, with 65 arrays, one member per enclave, and 390 standbys. One run each. The new daemon is a debug build at optimization level 1; the figures of 7d9eefd are from an earlier run of a release build. No run had 1,000 hosts.

| | 7d9eefd | now | by |
|---|---|---|---|
| Idle, cores per daemon | 0.055 | 0.0034, and 0.028 on a controller | the sessions |
| `create`, bytes received by all hosts | 9.7 GB | 1.8 to 2.0 GB, with a copy of the enclave for each | a blank daemon asks for the generation first, and downloads from one host |
| A reinstalled daemon's peak | 1.4 GiB | 32 MiB | the same |
| Moving a host's 5 slots | | 1,047 MB with whole layouts, 373 MB with changes | `LayoutChange` |
| `status` | | 0.3 s | |
| From a power cut until the standbys have started | | 31.7 s, with a grace period of 30 | |

A starting daemon asked all hosts, so starting all grew with the square. It now asks 32.
What remains of a move is mostly outside the publication: each vote carries one or two whole layouts, and the command polls `status`, whose hosts probe 15,000 addresses. `create` opens 200,000 connections.

With shared enclaves, also one run each:

| hosts | measure | result | target on 1,000 hosts |
|---|---|---|---|
| 500 | Idle, cores per daemon | 0.0044, and 0.06 on a controller | 0.005 |
| 500 | `status` | 0.3 s | 2 s |
| 500 | `create` | 33 s and 5.1 GB | 30 s, missed |
| 300 | Moving one host's slots | 9 s and 553 MB | 5 s and 50 MB, missed |

That move takes four generations, and reserves new standbys on 141 hosts. Each acceptor receives 14 MB, and most other hosts 1 MB. It was 926 MB while a stale `status` made one generation go out whole.

Later, on 250 hosts with 64 homes, one run each of a development build. The first ran on 20 busy CPUs and the second on 12 free ones, so their times do not compare.

| | before | after | by |
|---|---|---|---|
| `create`, connections | 99,000 | 20,000 | only hosts that share an array probe each other |
| `create` | 26 s and 2.4 GB | 20 s and 2.0 GB | nearly all bytes are the enclave, 7 MB for each host |
| `status`, connections | 15,300 | 4,700, in 0.2 s | each address is probed once, not once per array |
| Moving one host's slots | 247 MB, 76,000 connections | 17 MB, 15,000 connections, 7 s and 2 generations | see below |
| Idle, cores per daemon | 0.0041 | 0.0030 and 0.0036 | `hosts.toml` is parsed only when it changes |

"Before" already keeps a group's standbys on their hosts. The move's other changes were not measured one by one:

- A vote names its base by the signature, and carries a `LayoutChange`, which has only the changed slots and spare addresses.
- New standbys and spare addresses take one generation.
- While slots move, the command polls only the hosts of their arrays, and only those probe the previous member.

The same build needed 34 s and 230 MB for a move on an overloaded machine. I suspect the hosts that asked a peer during the slow publication, and downloaded the whole layout. A host now gets the change from its peer; that was not measured again.

So five named acceptors would gain nothing. Each acceptor received at most 1 MB in the move, and a zone has at most 5 of the 15 votes.
A host's own part of the layout would gain CPU time: each host still verifies and saves 1 MB per generation, and the daemons used 25 s of CPU time in that move. That is the hosts times the layout, and it is not built.

`create` on 500 hosts did not finish within 90 s on 12 CPUs, beside other tests and by mistake with an older enclave build, and 1,000 were not run. On 250 hosts, about 10 s of `create` and 4 s of a move passed between a memory claim and the next request.
Each claim surveys the machine, for which every daemon reads the locks of all the others from `/proc/locks`. That grows with the square of the daemons that share a kernel, which separate machines do not. The periodic survey now pauses for 100 times its duration.

On 13 hosts, one daemon's anonymous memory under 800 scrapes:

| glibc heaps | first scrape | 200th | 800th |
|---|---|---|---|
| default | 17.6 MiB | 30.2 | 37.2 (38.7 after 1,600) |
| 1 | 10.6 | 11.6 | 11.8 |
| 2 | 12.0 | 12.2 | 12.2 |

It was no leak: each request has a new thread, and each heap keeps its peak. A daemon has two, so that a status request need not wait for a thread of lower priority that holds the only one.

[Later runs](control-plane-scale.md) have 1,000 daemons.

## Limits

- If all five controllers are down, [backup controllers](bugs/nothing-healed-without-the-five-controllers.md) take over, up to 30 hosts in all.
- No member hands over while three slots are down, even if only that frees their domain. Counting the successor toward the margin was tried, and frees the domain. But in a schedule in which the successor dies after its promise, the record lists it, the incumbent wipes itself, and the array is lost with nine members; without that change it keeps serving. No message can prove that the successor is alive when the record is decided, so the incumbent would have to keep its shards and be able to return, which no record permits. The oracle's exemption stays with the bug.
- A daemon of 0.3.0 sends no report. It heals by its own rule, for which new daemons still answer `GetHeartbeat`, and controllers [poll it](bugs/upgraded-standbys-did-not-heal.md).
- A daemon still serves one volume. The state machines take arrays of any volumes in one group.
