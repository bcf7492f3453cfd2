# Placement groups

## The problem

In release 0.3.0 each member was a process, so 64 homes and a cache array needed 845 enclaves. A Nitro machine runs four, which makes 212 machines for 12 GB.
Placement also gave each array the least loaded hosts. On 50 hosts that made 50 different sets of 13, and four failures in any of them lose an array.

## What defines a group

| option | result |
|---|---|
| A `groups` list in the layout | A second source of truth, which a conversion contradicts for all of its 13 rounds, and which daemons of 0.3.0 drop |
| **Equal addresses** | Chosen. An enclave is an address, and a group is the arrays with equal addresses and standbys. A half-converted layout needs no special state |
| Equal sets of addresses, in any slot order | A conversion on 13 hosts would move no data between them. But that holds there anyway, because every array got the hosts in one order. On 5 or 50 hosts it does not help |

Commands that replace members work per enclave, and those for standbys per group. With one member per enclave both are the old code.

## How many groups

A machine has 3 enclaves for members and standbys, and 1 for upgrades. A group needs 13, and up to 6 for standbys.

| hosts | enclaves | groups | why no more |
|---|---|---|---|
| 5 | 15 | 1, with the cache array | 13 + 2 standbys |
| 9 to 12 | 27 to 36 | 1 | 2 groups would fit, but not their 12 standbys. Healing comes before the cache array's own thread |
| 13 to 25 | 39 to 75 | 1 home group and the cache array | a second home group would use the same 13 hosts, or a second set |
| 50 | 150 | 3 and the cache array | 3 disjoint sets |

The search places the standbys to decide, instead of a formula, because a domain with one host can be the limit however many hosts the others have.
An enclave's plan, spares included, is at most 32 GiB, the brief's size. Beyond that, or if the hosts are small, the volume gets more groups, and then a lower spare limit.

Three machines in three zones need 5 enclaves each. Refusing them would make the limit a rule for its own sake, so the limit rises to the least that holds one group, and `create` says so.

## Sets of hosts

The probability that 4 random host failures lose one of 65 arrays, counted over all sets of 4, with one host per domain:

| placement | 20 hosts | 26 | 50 | 100 | cost |
|---|---|---|---|---|---|
| Least loaded hosts (0.3.0) | 84.6% | 9.6% | 4.78% | 0.50% | |
| Disjoint cohorts of 13 to 25 hosts, rotating within each | 84.6% | 9.6% | 2.86% | 0.20% | |
| `ceil(hosts / 13)` sets, the last overlapping the first | 29.2% | 9.6% | 1.24% | 0.15% | the overlapping hosts carry two shares: half of the volume's slots on 50 hosts, against a third |
| **`floor(hosts / 13)` disjoint sets** | 14.8% | 9.6% | 0.93% | 0.13% | up to 12 hosts have only standbys |

The cache array reuses the first set. `rebalance` trades this for even memory, and so is never automatic.

## Conversion

| option | result |
|---|---|
| New enclaves for every group | Needs the target in the layout to survive an interruption, and 26 more ports |
| **The others join the enclaves of the group's first array** | Chosen. The layout shows the progress, array 0 keeps its addresses, and so does a cache array that stays alone |

On 5 hosts the arrays have their slots in different domains, and only 2 of 15 positions are free. Slots can then wait for each other's full domains in a cycle. One of them moves to a free position first.
A property test shows that this ends within 20 steps for 13 slots. The steps keep each domain within `13 / domains + 1` slots if the layout did, not only within 3: on 7 hosts a domain of 3 would make the default margin unattainable halfway.

Each round waits for all arrays. That is slower than letting them advance alone, but lets one pass check the domains and the memory for the whole round.

Measured once, with a development build on a busy 32-core machine: a local cluster of 64 homes and 300,000 sectors, under 2,000 updates/s. 819 members moved in 39 s, with no error, a p99 of 8 ms and a maximum of 62 ms.
The first such run stalled in round 11, on a [stale address](bugs/address-changed-while-a-channel-opened.md) that the tests with 3 arrays had never met.

I expected the first array's one-member enclaves to take the other members. The supervisor replaces each through the spare address instead, so that array's members swap too.

## Rebalance

Greedy: the move that most lowers the sum of the squared loads. No host both gives and takes, so nothing moves twice. 3 hosts added to 13 get 156 of 845 members in 156 moves.
With one home group they get only 3 cache enclaves, because the group has no more than 13 enclaves. Dividing a running group is not built, because it cannot even out 16 hosts:

- A group of 13 leaves out 3 of the 16. A host in every group has 16/13 of its share, 23% too much. To leave each host out once takes 6 groups, which are 78 enclaves, and the hosts run 48.
- Splitting single enclaves is no better. An enclave serves one slot, so the 9 enclaves of the new hosts relieve at most 9 of the 13.

With `--members-per-enclave 8`, which lifts that limit, the groups allow it. One run each of a development build: 16 daemons and the signer on 12 CPUs, 64 homes, 64,000 sectors, 1,000 verified updates/s.

| layout | home members per host, against a share of 52 | moved | duration | errors | p99 of each second meanwhile | median otherwise |
|---|---|---|---|---|---|---|
| Default | 13 hosts with 64 | 3 cache members | 2.3 s | 0 | 16 to 28 ms | 1.2 ms |
| 8 members per enclave | 8 with 48 and 8 with 56 (7.7%) | 147; 144 are home members, the least for those shares | 6.4 s | 0 | 20 to 63 ms | 1.8 ms |

The p99 misses the target of twice the steady one. It rises even for 15 MiB, so I suspect the daemons, which all apply each generation and answer each poll at once on the signer's CPUs. That is not traced.

### Dividing a group

The argument above holds for 16 hosts, but a doubled fleet stayed empty too. So the planner now gets parts of enclaves: the members of one part of a group. Moving one needs no new step, because a group is only a set of equal addresses.

| option | result |
|---|---|
| **One part per disjoint set of hosts**, the rule of `create` | The default. It keeps the limit of 3 enclaves and the number of sets |
| **`--members-per-enclave N`** | For fewer added hosts. It lifts the limit, so it cannot be the default |
| An enclave with different slots of different arrays | Not built. 3 hosts would need one enclave each, but the supervisor and the standbys take an enclave for one slot |

Release builds, 64 homes and 192,000 sectors on 13 hosts, 2,000 updates/s. All processes share 12 CPUs. One run each, with no error and 6 standbys per array afterwards.

| hosts | command | home members per host | enclaves of members | moved | duration | p99 of each second meanwhile, against 0.7 to 0.9 ms |
|---|---|---|---|---|---|---|
| 16 | default | 13 with 64, and 3 with none | 1 or 2 | 3 | 1.9 s | 17 to 24 ms |
| 16 | `--members-per-enclave 8` | 8 with 48 and 8 with 56 (7.7%) | 7 on a new host | 147 | 7.3 s | 10 to 30 ms |
| 16 | the same, with the daemons and the command on 4 CPUs of their own | the same | | 147 | 7.5 s | 1.2 to 6.7 ms, median 1.5 |
| 26 | default | 32 each | 1 or 2 | 416, the minimum | 18 s | 14 to 52 ms |

So the suspicion about the p99 was right. `status` alone raises it to about 20 ms, because 16 daemons answer at once at a raised priority, and to 1.3 ms on their own CPUs. The worst second still misses twice the steady p99.

## Parity

`10 + p` slots with at most `p` per domain need `p = 5` in three domains and `p = 4` in four. Three domains are then full, so their standbys [serve only their own domain](zones.md).

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Placement

The arrays of a **placement group** share one enclave per slot, and their standbys. A host has at most 3 enclaves for members and standbys, and a **spare address** for a fourth during an upgrade.
An enclave's crash costs each array of its group one member. A group's slot moves, heals and is upgraded as a unit.

| hosts | groups |
|---|---|
| 5 to 12 | One, with the cache array |
| 13 to 25, or a local cluster | One for the homes, and one for the cache array |
| More | One home group per 13 hosts, on disjoint hosts, and the cache array beside the first. The remaining hosts get standbys |

A volume gets more groups if an enclave would exceed 32 GiB, 256 members or a host's memory, and fewer if they would lack standbys. Hosts too few for one group, such as 3, get the least higher limit.
`--members-per-enclave N` makes groups of at most `N` arrays, and lifts the limit per host. With 1, each member has its own enclave and port. `convert` groups such a volume later.

An enclave goes to the host that has the fewest of its group, then to the domain that has the fewest, then to the host with the fewest in all. Further groups reuse those sets of hosts, so that few combinations of failures lose an array.
Hosts in a full domain, at their limit, or without enough memory or ports are skipped. `move` uses the same rule, and skips drained hosts.

Placement, margins, drains and `check-restart` count a slot on each host on which it votes or may vote:

| host | until |
|---|---|
| The layout's, also while the slot runs on a standby | a `move` gives the slot to another |
| One that runs an enclave of the slot, such as a standby or the source of a `move` | that enclave is replaced, or exits |
| A silent one that has a standby of the array, or any silent one while the slot's successor waits or if its member is not the slot's first | a host reports the slot's member |

While an array lacks a member's answer, its standbys on silent hosts count as occupied.

A host's capacity is the least of its machine's available memory and the unused limit of each cgroup that contains it, such as the unit's `MemoryMax`, plus the anonymous memory of its slots' enclaves.
32 MiB and 1/64 of the capacity stay in reserve for the daemon, code, page tables and refill buffers. Enclaves get the rest, up to `memory_mib`.
What another deployment has reserved for unwritten sectors, spares and standbys is not available, on the machine or under a shared cgroup limit. An enclave whose daemon is stopped is charged three times its table.
A command claims a host's memory before it uses it, and fails if another deployment has taken it meanwhile. Run it again.
Volumes in other containers count by their locks in `/proc/locks`, against the machine's memory only. A host cannot see a volume that has no process, and ignores other containers if its `/proc/meminfo` describes its own.
Divide the memory with `memory_mib` in these cases, and between containers under one cgroup limit.
A member is charged its table, its counters and its spares. If the volume does not fit and `--spare-limit` is absent, `create` halves the limit until it does, down to 1/32 of an array's sectors, and says so.
A standby gives way to a member or another standby in a generation of its own. A slot that has occupied it meanwhile keeps its room and memory, so `move` may stop; run it again.

## The p99 during a rebalance

The suspicion [above](#rebalance) was right. With a release build, 16 daemons, 64,000 sectors and 1,000 updates/s on 12 CPUs, three cache members moved. The daemons' control threads used over 2 cores meanwhile, mostly to serialize and hash JSON, and all 16 at once.
The signer's threads then took 10 to 25 ms for 0.1 ms of CPU time.

| the daemons and the command | p99 of each second of the rebalance, ms | slowest call, ms | duration, s |
|---|---|---|---|
| share the 12 CPUs | 13 to 27; 4 to 27 | 37; 30 | 2.5; 2.3 |
| have 2 of them | 0.8 to 1.4; 1.0 to 3.1 | 5; 11 | 4.8; 4.4 |

The other seconds had about 1 ms. So the handovers cost little, and the miss comes from 16 daemons on the signer's CPUs. Nothing was changed. These runs precede the control plane's [cheaper requests](control-plane-scale.md), and moved no home.
