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
