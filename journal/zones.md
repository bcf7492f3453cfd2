# Healing and planned work in three and four zones

## Problem

An array of 10+5 has 5 slots in each of three zones, which is the limit. A standby counted as one more member, so no group got one, and a dead machine stayed dead.
The default margin is the largest domain, 5, and an array that gives up a member has 4. So `upgrade`, `move`, `rebalance` and every drain refused.

## Standbys

The options were argued, not measured.

| option | verdict |
|---|---|
| More parity, such as 10+8 in 18 slots | Equal zones are full at any parity that they just survive, and headroom costs memory at every write |
| Ordinary standbys beyond the limit, which the arrays refuse | Safe, but each refusal costs a grace period, and two of three standbys are in a wrong zone |
| The hosts derive which standbys exceed the limit | `status` could then not tell such a standby from a domain that an edit of `hosts.toml` has overfilled |
| **A flag in the layout: the standby serves only its own domain's slots** | Chosen. It needs no capacity, because its slot already counts there |

Only layouts with a parity above 3 get them. Release 0.3.0 has no such layout, and its daemons would drop the flag. Five zones of 10+3 keep their two standbys.

Six standbys are two per zone. That does not cover a zone of three hosts with 2, 2 and 1 slots, because a host's own standbys die with it. So each standby goes where it helps the most uncovered hosts, and the rounds continue until none is left.
The cache array gets its own group only if every host stays covered: from 15 hosts in three zones, and from 12 in four.
I expected 12 hosts in four zones to heal three machines in turn. They have two groups, and capacity for about one.

## Margins

| option | verdict |
|---|---|
| Lower the default to 4 | No. A drain would then hold a member out for a whole reboot, and one zone's failure meanwhile would lose the array |
| **Keep 5 for a leave, and ask 4 for a handover** | Chosen. The successor votes from the same seal, so the array never has fewer voters than at rest. A host without memory for the successor stops the upgrade, instead of stopping its member first |
| A drain hands over to the zone's standbys | The slots would return by themselves. But a standby would copy from a live member, on a controller's order, which no order can cause today |
| **A drain moves the host's slots first** | Chosen. It is `move`, and the emptied host gets standbys. The next drain moves slots there |

## Runs

15 daemons in network namespaces, three zones, default options, two volumes of 8 homes and 30,000 sectors, each under 500 verified updates/s. One run of a development build, on a machine with a load above 100.

| event | result |
|---|---|
| A machine loses its power | Full redundancy after 33 s, with the grace period of 30 |
| Then another zone is cut off for 40 s | Every array serves with 10 voters |
| That zone reboots, one host each 0.5 s | Full redundancy 8 s after the last |
| Both volumes | 115,227 updates, no error, and every sector verified |

The zone's first hosts start standbys for the slots of its later ones, whose grace period has long ended: 34 more than the 18 of the dead machine. Those are cancelled or hand back.

`simulate --hosts` now draws 10+4, domain-local standbys, and domains that are cut off and then reboot. Seeds 0 to 1,199 passed, with 972 outages of a domain.

## What assumed 13 slots

`status`, the alerts and `bench --fault` take the counts from the geometry. The operations chaos checked a limit of 3, and had no topology with fewer than 6 domains; it now has `--three-zones`, and passed seed 1 with 51 faults and commands in 105 s. The other chaos runs still start only 10+3.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Three or four zones

`create` chooses the least parity that survives one domain, and prints what it costs. `--parity` overrides it. The limit per domain, which the other pages give as 3, is the parity.

| domains | members of an array | memory | after one domain's loss |
|---|---|---|---|
| 5 or more | 10+3 | 1.50 times the data | 0 to 2 more may fail |
| 4 | 10+4 | 1.61 times | 0 or 1 more may fail |
| 3 | 10+5 | 1.73 times | none may fail |

Use at least 3 hosts per zone. Then a dead machine's slots heal on standbys in its zone, and planned work needs no option:

| command | how every array keeps all its members |
|---|---|
| `move`, `rebalance` | Each member hands over to a successor that has filled first. |
| `upgrade` | The same, on the member's host. If that has no memory for the successor, the command stops and names the `--margin` with which the member may leave first. |
| `restart-host --drain` | It first moves the host's slots to other hosts, and gives the host standbys. They stay there until `rebalance`. If no host can take them, it refuses without `--margin`. |

A zone that is cut off or off is not replaced, because the other zones may hold no more. Its slots refill when it returns.
