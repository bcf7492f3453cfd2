# Several volumes on one deployment

**Problem.** A second volume, growth or a new data key needed a second set of daemons, with their own ports, drains, upgrades and scrape targets. Their enclaves added up beyond the 4 that a machine can run. The scale target is ten volumes on one fleet.

## One layout, or one per volume

| option | for | against |
|---|---|---|
| A daemon instance per volume, in a subdirectory | No change to the layout | Shares no enclave, so the limit of 4 breaks at the second volume. Each drain and upgrade runs once per volume |
| A layout per volume in one daemon | Volumes change independently | An enclave's address, build and standbys are then decided by several agreements, which can disagree |
| **One layout with all arrays** | Healing, margins, drains, moves and upgrades already work on any arrays in a group, and did not change | Every host stores every volume, and commands on different volumes conflict |

## Array indexes never shift

Slots, socket names, saved standbys, drain margins and orders all name an array by its index. If an erasure removed entries, a host with the old layout would apply a margin or an order to another volume's array.
So an erased array stays in the layout without members, and its index is never reused. It keeps its genesis, by whose id a host that was down finds the members to wipe. That costs 3.1 KB per erased array of 15 slots, against 7.5 KB for one that serves.

`volume_id` stays the id of array 0, and names the deployment. The acceptors are the hosts of the first array that has members. They are a function of the preceding generation, as before, so the agreement needed no new rule.

## Wipe first, then agree

The first design committed the erasure, and let each host wipe when it applied that generation. Counterexample: `down` sees no signer, and one acceptor accepts its proposal. The operator interrupts it, and starts the signer again.
A week later `move` completes the accepted proposal, as it must, and erases a volume under its signer. A stale check had permitted a step that cannot be undone.

Now every host that answers repeats the check for a signer and wipes, as for a whole deployment, and only then is the erasure proposed. A late completion then removes a volume that is already gone.
The wiped slots stay empty for 10 s, or the first hosts could refill a small array from the last. The command first runs a ballot, so that it wipes nothing if the layout cannot change.

## Which volume a directory means

A directory with only `hosts.toml` and a key takes the layout from the hosts, and `down` then erased that volume. With several volumes, two ways led to the wrong one:

- `create --hosts-from` fails after it has cached the deployment's layout, and the user cleans up with `down`.
- `down` succeeds, `status` restores the layout, and `down` runs again.

Both would have erased the first volume. So `volume.json` is written before the keys are linked, and outlasts `down`. Without it and without a credential, `down` asks for `--volume`.

The directory links `hosts.toml` and `keys`. With copies, ten directories would each need every added host and every rotated key. The cost is that the first directory must outlive its volume.

## Release 0.3.0

It drops fields that it does not know, so it would take all arrays for one volume, and its `down` would erase them all. Two rules stop it: a layout with added volumes omits `capacity`, which that release requires in a file and in a message,
and a host with such a layout refuses a request without `supports_volumes`. The second rule covers an old command with an old `layout.json`, and an old `rotate-key`, which would not endorse the current layout.

## The cost of one layout

Ten volumes of 16 homes on 45 daemons of one busy machine have a layout of 2.6 MB with its signed copy. The tenth `create` took 20 s, and `status` 5.7 s with a false `degraded`.
Each host probed an enclave once per member in it, and each sent the whole layout to a directory that another volume's command had outdated. Hosts now probe each address once, and a command first downloads the layout from one host.
With both changes, which were not measured apart, the tenth `create` takes 3.8 s and that `status` 0.6 s, in one run each. A daemon's anonymous memory stayed at 56 MB from its 100th to its 400th scrape.

## Placement

An enclave has one thread, and a cache array takes every write of its volume. Planning each volume as the first one is planned gives it a home group per set of hosts, and a cache group. On 150 hosts, the second volume would then take the last enclaves, and ten cache arrays would share two groups.
So later homes join the emptiest running group, and the free enclaves go to cache arrays. For ten volumes in three zones:

| hosts | volumes | cache arrays per enclave | per host |
|---|---|---|---|
| 150, planned in a test | 64 homes, 10 million sectors | 1 | 1 |
| 45 daemons on one machine | 16 homes, 20,000 sectors | 2 or 3, and 1 beside the homes | 3 or 4 |

No run has loaded ten volumes at 20,000 updates/s each.

A cache array does not take a host's last enclave while it can join a group, because `move` needs that room.
A deployment's first cache enclaves were dedicated processes, which can take no second member. They now start as shared ones, except in a local cluster, which has no limit on enclaves.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### The directory

`create --hosts-from DIR` links `hosts.toml`, `keys` and `lock` to those of `DIR`, so one edit or key rotation reaches every volume. **Keep these files in `DIR` after its volume is erased.**
For a directory that stands alone, copy `hosts.toml` and `keys` into it first.

`volume.json` names the directory's volume, also after `down`, until the next `create` there. A directory without that file stands for its credential's volume, or else for the deployment's first.
`down` never guesses: without either file, it needs `--volume`.

### Placement

A host runs at most 3 enclaves for members and standbys, and one more during an upgrade, whatever the number of volumes. An enclave holds up to 256 members and 32 GiB, and serves them on one thread.

| arrays | go to the first of these that has room |
|---|---|
| homes | 1. a new group on hosts without members, one per slot; 2. the home group with the least planned memory; 3. a new group on any hosts; 4. any group |
| the cache array | 1. a new group on hosts without a cache member, one per slot; 2. the group with the fewest cache arrays, where homes count as one; 3. a new group on any hosts |

So with one set of hosts per volume, such as 150 hosts for ten volumes in three zones, no host has members of two cache arrays. On fewer hosts, volumes compete for their enclaves' threads, and an enclave's crash costs each of its volumes a member.

A group takes arrays only while all its enclaves answer on their own hosts, and only of a parity that it already has. A lost array does not close it. Hosts that are down or drained are skipped.
If the volume does not fit, `create` first lowers its spare limit, and then takes the room of free standbys, unless a slot's host is down. With `--members-per-enclave N`, the volume shares no enclave with another, within the deployment's limit per host.

### Refusals

| `create --hosts-from` says | do |
|---|---|
| needs release 0.4.0 or later on host | Install this release there, and run `restart-host` |
| runs or admits an enclave of release 0.3.0, or has another build | Finish `upgrade`, without `--keep-min-release` |
| each member of the deployment has its own enclave | Run `convert` first. It refuses once a volume was added |
| another command changed the layout, or another `create` is using the host | Run it again. Of two commands at once, one continues |
| has a volume or its credential | After an interruption, `status` shows whether the volume exists. `down` removes whatever is left |

`create` without `--hosts-from` says that the host serves another volume, also in the directory of an erased one.
Once a volume was added, commands and daemons of release 0.3.0 cannot read the layout, and every host refuses their requests.

### Erase a volume

`down` makes its usual checks for the one volume, has the hosts wipe its members, and then records the erasure in the layout. That needs hosts with more than half of the slots of the first array that is not erased.
A host that is down wipes its members when it learns the layout. Until all hosts have confirmed, `down` fails and keeps the credential; run it again. No old `layout.json` or `state.json` brings the volume back.

| | |
|---|---|
| `down` of the last volume | stops every enclave, as on a deployment with one volume |
| `down --volume NAME` | erases a volume whose directory is lost |
| `down --all --force` | erases every volume, and needs no majority |

## Free standbys do not decide where homes go

A group took further arrays only as far as each of its standbys' hosts had the memory. The first volumes leave so much room that a group gets six standbys, some beside members. One of those then stopped the group's growth, and `create` started a further group on the hosts without members, which the large groups needed.

54 hosts in three zones with 700 MiB each, and 10 volumes of 16 homes, which fit with one standby per group and zone:

| | home groups | standbys of the first three | slots of the last volume without a standby |
|---|--:|---|--:|
| before | 6 | 0, 1 and 3 | 165 of 255 |
| the plan is also made without the free standbys, which give way if the homes would go elsewhere | 3 | 3 each | 0 |

The cost is that no group has a free standby during such a `create`, as was already the case when a volume fitted only without them. They stay if a slot's host is down.

Wrong guess: the first run that showed this also lacked memory, because I had counted a member's 4 MiB once per enclave.
