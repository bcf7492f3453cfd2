# Who enforces the limit per failure domain

## Problem

A domain with a fourth voter loses its array in one reboot. Only the layout knew the domains, but the record decides who votes. So every host with an outdated layout was a way to a fourth voter, and each got its own guard:
[confirmations](bugs/minority-confirmed-an-old-layout.md), [reserved standbys of silent hosts](bugs/silent-hosts-used-dropped-standbys.md) and [join leases](bugs/waiting-candidate-joined-on-a-retired-host.md).
The guards slowed healing, one [blocked it](bugs/standby-without-a-lease-blocked-healing.md), and [two cases](bugs/retired-host-renewed-its-own-lease.md) stayed open: a retired host that reaches no daemon cannot tell that from an ordinary reboot.

## Decision

The record lists each slot's domain, and the voters refuse a new member of a full one. One record follows each segment, so two enclaves cannot take the same capacity. The three guards are deleted; `7d9eefd` has them.
The commands' own checks stay, because a layout that the arrays refuse would leave a slot down.

The options below were argued, not measured.

| question | option | verdict |
|---|---|---|
| Where is the id? | In `Occupancy`, as first planned | No. A member retires when its occupancy changes, so a rename would erase its shards |
| | In a list beside the slots | Chosen. A local cluster pays one byte per record |
| Initial members | In the genesis | No. It is hashed into the array id, and does nothing for an upgrade or a rename |
| | From each host's assignment | No. Different files would give different records 0 |
| | Each member states its own in `Promise`, and asks for a seal while the record differs | Chosen: one mechanism for creation, upgrade and rename. A seal needs only 10 promises, so an array may need several. `create` waits for them |
| What is listed? | The host, which each proposer maps to a domain | No. It would survive a rename, but every enclave would need the current `hosts.toml` |
| How is a refusal reported? | By a reply | No. The refused enclave has the record, and computes it itself |

A vacant or silent slot keeps its domain: its member may be alive, and its host must be able to refill it. A listed member's new domain is never refused, because a merge only states where it already is.

## Limits

- A retired host can still refill its former slot if its domain has capacity. That adds redundancy, but the layout does not list the voter, and it may take the capacity of a standby.
- Two slots that are down cannot trade two full domains, which takes three unfinished moves to plan. Admitting the first on the second's promise would list four members, one only silent. With 5 domains one always has capacity, so a `move` resolves it.
- During a rename the two names count separately, and a retired host with the old name counts as a new domain.
- An upgraded volume has neither leases nor ids from the restart of its daemons until `upgrade` raises `min_release`: members of version 5 would drop the ids.

## The identity of a machine

| identity | machines with a cloned disk | containers on one kernel |
|---|---|---|
| `/etc/machine-id` | falsely equal | falsely different, or absent |
| DMI `product_uuid` | different, but only root reads it | equal |
| address or host name | different | falsely different |
| the kernel's `boot_id`, chosen | different | equal |

`boot_id` changes at each reboot, which is harmless, because only simultaneous answers are compared. Daemons of 0.3.0 already report it. The test fleets give each simulated machine its own, and other tests share one.
It misses a shared hypervisor, a runtime that replaces the file, and a host that is silent during the command. Machines that are resumed from one memory snapshot look like one until they reboot.
