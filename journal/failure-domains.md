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
  An exchange in one record was tried: voters paired two refused requests, and a proposer dropped the pair if only one was in its record. Two joiners or two candidates then voted after one seal. But with one candidate's fill stalled, the other's promise caused 87 seals in 60 s, each of which stalls the writer. It was undone. Asking for promises only once both are ready may avoid that, and was not tried.
- A host that misses a layout takes no slot of another domain until it has caught up (see below).
- An upgraded volume has no ids until its last member of 0.3.0 has left, so it still needs leases until then. See [below](#the-upgrade-window).

## Renamed domains

A retired host that missed a rename counted as a new domain, and became a fourth voter on real processes (`a_retired_host_with_the_former_name_of_its_domain_becomes_no_fourth_voter`).

| option | verdict |
|---|---|
| The record keeps each rename as an alias | No. An array without a member in the domain at the time of the rename never learns it, and a split would keep both halves under one limit for good |
| The layout gives each domain a permanent id | No. It covers a rename, and not a merge |
| Each voter compares the claim with its own host's generation | No. One proposer whose daemon is down admits it |
| A claim carries its host's layout generation, and the record keeps it with the name | Chosen. Each layout is within the limit, so a fourth voter needs claims of two generations. The newer one counts current names, and the older one is refused |

A new layout causes no seal: the record takes a generation only with a new name. The slot's own generation does not count, so a host that claims a huge one blocks the other slots' moves only until its own slot has moved.

## The upgrade window

The ids first waited for format 6, and so for `min_release`, which `--keep-min-release` postpones without a limit. Only members decide records, so an array now lists the ids as soon as all its members have one release. A joiner of another release removes them again.

The ids cannot cover an enclave of 0.3.0:

| that enclave | why no member can refuse the fourth voter |
|---|---|
| votes | It proposes any joiner, and tells no domain. New members could only refuse its `Accept`. But an accepted record may be decided, so every later ballot must adopt it, and the refusal would seal the array for good |
| asks to join | It tells no domain, so a retired host's enclave looks like that of a rollback, which `min_release` still has to admit. If its host runs 0.3.0 too, no code of this release runs there |

I first concluded that no code could close that, because a retired host that reaches no daemon has the history of an ordinary reboot. That was wrong: both can wait. It also left this release below 0.3.0, whose leases it had deleted.

| option | verdict |
|---|---|
| Commands keep a retired host's capacity reserved until the arrays list the ids | No. It misses the hosts that 0.3.0 retired, and five domains could not heal a dead machine |
| The leases of 0.3.0, unchanged | Not enough. A host granted those of its own slots without asking anyone ([the case](bugs/retired-host-renewed-its-own-lease.md) that was open in 0.3.0) |
| **A lease for every enclave that the voters cannot check**, granted only while a majority of the layout's acceptors have accepted nothing later [that changes the host's slots](bugs/interrupted-command-blocked-join-leases.md) | Chosen. It first skipped the confirmation for the replacement of a member that the host saw exit, which [was wrong](bugs/partitioned-host-renewed-a-lease-on-an-old-record.md) |
| **A voter ignores an enclave without a domain whose release its own host's layout no longer names** | Chosen too. It tells a retired host of 0.3.0 from a rollback, which changes the layout first |

"Cannot check" means that the enclave would change its slot's domain, and the record lacks that of any other slot. I first exempted format 6, and 6 of 6,000 seeds showed a record of that format without the domain of a member that had been silent. Another showed a majority seal that listed a candidate without a lease, so in that state it lists only ready ones.

An enclave of 0.3.0 needs a lease from its start only if it is assigned as a standby. So the daemon assigns it as one, keeps it blank by calling the genesis's member dead, and sends the intended method in the next request.

| the retired host's daemon | the array | 0.3.0 | now |
|---|---|---|---|
| This release, with either enclave | any | | No fourth voter (`check_retired_host_beside_old_enclaves`, which failed before) |
| 0.3.0, with its enclave | upgraded, while `min_release` still admits 0.3.0 | | No fourth voter (`check_retired_old_host_beside_new_enclaves`, which failed before) |
| 0.3.0, for a standby or a successor that has heard its incumbent | any | stopped by its lease | The same. An enclave of this release obeys that lease too |
| 0.3.0, for its own former slot, while it reaches no daemon | has a voter of 0.3.0, or the layout names the retired host's release | a known issue | The same |

**Why the last row stays.** Let that host's daemon and enclave, and 10 voters, run 0.3.0, as at the start of every upgrade. The enclave's `Join` and the whole seal then involve no code of this release, and no control request of 0.3.0 makes a voter refuse a joiner.
With fewer old voters, one of them can still propose it, and the first table applies. If the layout names the host's release, its enclave is that of any host whose daemon is not upgraded yet, which must be able to join.
The row ends for a host when its daemon is upgraded and no blank enclave of the old daemon is left, and for a deployment with its last old voter, in the documented order.

**Cost.** Only while an array has no ids: a rebooted host's slots, and that of a crashed enclave of 0.3.0, stay down until daemons with most slots answer, and a join waits for the next check, every 250 ms, and one round trip. A slot without a lease counts as down after 3 s, so a standby starts.
As in 0.3.0, a lease lasts 8 s. To outrun it, the retirement and a move into the freed capacity must both finish within 8 s of that host's last confirmation. That needs no daemon of 0.3.0: with 64 sectors the two commands took 5 to 6 s, and a script that then killed the replacements got a fourth voter in 1 of 4 runs (`a_host_that_is_retired_during_its_lease_adds_no_fourth_voter_beside_an_old_voter` has the protocol's side).
It [stays open](bugs/open-join-lease-findings.md), because no wait alone closes it. A [rule for the commands](upgrade-window.md#failure-domains) has since closed it.

## The identity of a machine

| identity | machines with a cloned disk | containers on one kernel |
|---|---|---|
| `/etc/machine-id` | falsely equal | falsely different, or absent |
| DMI `product_uuid` | different, but only root reads it | equal |
| address or host name | different | falsely different |
| the kernel's `boot_id`, chosen | different | equal |

`boot_id` changes at each reboot, which is harmless, because only simultaneous answers are compared. Daemons of 0.3.0 already report it. The test fleets give each simulated machine its own, and other tests share one.
It misses a shared hypervisor, a runtime that replaces the file, and a host that is silent during the command. Machines that are resumed from one memory snapshot look like one until they reboot.

A deployment on one machine is a test, whose drains skip the check for other occupants. That once required only that most hosts answer with one `boot_id`, which five hosts of one domain did while the other daemons were down.
It now takes two domains on the machine, and no live member on a silent host, unless that has a loopback address. Requiring every host's answer would refuse `move --dead` in each test on containers.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Failure domains

The arrays enforce the limit of 3 slots per domain themselves, so a host with an outdated layout cannot exceed it. `status` names the hosts whose enclaves they refuse.
A slot counts in its old domain until its member is replaced. So two slots that are down cannot trade two full domains: `move` one to a third domain first.

Each daemon takes its domain from its own `hosts.toml`, and `status` warns if yours differs. To rename or merge domains, edit the file on every host, and run `restart-host` for each whose domain has changed. No member moves.
A retired host that keeps the old name has an outdated layout, so it gets no slot once another has changed its domain.

Hosts with one kernel, such as containers, need the same domain. Otherwise `create`, `move` and `assign-standbys` place nothing, and `status` fails. If all hosts and live members share one, the deployment is a test, and gets a warning.
The check compares `/proc/sys/kernel/random/boot_id` among the hosts that answer. It cannot see a shared hypervisor, or a container that has its own copy of that file.
