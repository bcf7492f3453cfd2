# Upgrades between different builds

## Problem

The upgrade tests use one binary twice, with bytes appended to change its measurement. That covers the rolling replacement and `min_release`, and nothing about formats.

## Check

`scripts/check-upgrade OLD NEW`, with release builds on a busy 32-vCPU VM: 39 enclaves, 5,000 sectors, 2,000 updates/s for 20 s.

| build | commit | differences |
|---|---|---|
| old | `9bc0374` | |
| new | `281fe0b`, the fix below, and a throwaway protocol version 2 | Changed storage, catch-up, refill pacing and layout fields. On a version 2 session it sends each `Ack` as a new variant, and ignores the old one. |

| host and signer | operator's command | errors | wrong answers | update p99 | maximum |
|---|---|--:|--:|--:|--:|
| old | new | 0 | 0 | 11.6 ms | 49 ms |
| new | old | 0 | 0 | 13.4 ms | 70 ms |

In the second run, the signer had sessions of both versions in each array. After each run, the other build's signer read and checked every sector.
Replacing the host process with another build was not part of the check.

## What it found

The first attempt at the second run failed: "layout generation 1 does not follow the host's generation 1". The old command dropped the new `cpu_affinity` field and published the layout again,
and the host took the difference for another operator's change. An old host that relays a layout drops such fields too, so this could have blocked every later `move` and `upgrade`.

| option | verdict |
|---|---|
| Keep unknown fields in every struct of the layout | Not built. It would put JSON values into `MemberConfig`, a type of the trusted protocol crate. |
| Compare only each member's host, address and build | Chosen. Those are all that a command changes. A dropped setting returns to its default. |

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Upgrade

A release has three parts: the enclave binary, the `ramvault` binary on hosts and operators' machines, and the library in the signer. upgrade.md has the steps to this release. Install `ramvault` first, and restart each host. Then replace the enclaves:

```sh
ramvault sign ramvault-enclave --release 2 --dir release   # the release owner
ramvault upgrade ramvault-enclave                          # the operator
```

On 5 or 6 hosts, add `--margin 2`. `upgrade` refuses a build that shares no protocol version with the running one; it runs both on the operator's machine to find out.
It uploads the build and replaces one enclave per placement group at a time, each only while all other members of its arrays are healthy. The signer keeps running.
Each new enclave copies the old one first, so the arrays keep their redundancy. A host needs memory for one more enclave, with its spares, or it stops its members first.
It then raises `min_release`, after which members refuse older builds at the handshake. That step cannot be undone.

| case | do |
|---|---|
| You want a trial period | Pass `--keep-min-release`. Later, run the command without it to finish, or with the old binary to revert. |
| The new build does not start on a host, or cannot decode the others' messages | The command stops with the cause. The old members still vote, except one per array that was stopped first or was still refilling. Run `upgrade` with the old binary and its signature. |
| The command was interrupted or timed out | The slots that it had begun finish by themselves once the margin allows. Run it again for the rest. |
| An array is `recoverable` | The command refuses. Recover it first. |
| An array is `lost` | The command upgrades the other placement groups, raises only their `min_release`, and fails. Migrate the volume. |
| Another command changed the layout | Run it again when that one has finished. |

Last, start a signer with the new library; its attach fences the old one.

Bring all three parts to one release before you start the next: only adjacent releases work together.

### From 0.3.0

The volume serves throughout. First convert, with the commands of 0.3.0, whatever this release refuses. The new `ramvault status` names it, and changes nothing.

1. Install the new `ramvault` for every operator.
2. Install it on each host, and run `ramvault restart-host NAME`.
3. Sign the new enclave, and run `ramvault upgrade ramvault-enclave`. On 5 or 6 hosts, add `--margin 2`.
4. Build the signer with the new library, and replace it and all its standbys.
5. Install the new `deploy/alerts.yml`.
6. Run `ramvault convert`, and give the signer and its standbys the new `addresses.json`.

An array survives a fourth loss only once step 3 has raised its `min_release`. Until then, `--keep-min-release` keeps the way back open.
The new signer then rewrites each sector once, in the background, to add its header. Keep it attached until `ramvault_client_backfill_sectors` is 0, which takes at least 8 minutes for 3 million sectors under load.
Until then, a fourth loss makes a deleted sector look lost, and one in the cache array can lose the volume unless the signer survives.
A signer of 0.3.0 reads no headers, so its attach fails as `Corrupt` while a fourth loss has left a cache line without its body. A signer of this release attaches.

### Convert to shared enclaves

An upgraded volume keeps one enclave per member until `ramvault convert` moves its members into placement groups. On 5 or 6 hosts, add `--margin 2`.
The volume serves throughout. Each new member fills before it replaces the old one, so no array loses redundancy. If the command is interrupted, run it again.

The attached signer follows the members. A later one needs the new `addresses.json`, and an interrupted conversion has changed that file too. There is no way back, except `migrate`.

| it refuses while | do |
|---|---|
| A signer of 0.3.0 is connected | Step 4. Such a signer cannot reach a shared enclave, so replace idle standbys too |
| An array still admits enclaves of 0.3.0 | Step 3, without `--keep-min-release` |
| A host is silent or drained, or a slot runs on a standby | Bring the host back, or `move --dead` its slots |
| The hosts of a group's first array lack the memory for the whole group, or none can hold one more member meanwhile | Free memory, or pass `--members-per-enclave N` for smaller groups |

### From 0.1.0 or 0.2.0

Follow the changelog's steps from 0.1.0 or from 0.2.0 with the programs of 0.3.0. Start from a healthy volume, keep to one operator, and finish without other planned work, because these risks last until every part runs 0.3.0:

| risk | precaution |
|---|---|
| A sector is lost if 3 of its cells are corrupt, the scrub has not reported them, and a command stops an older member. The cells may become corrupt behind the scrub, or a host may drop its requests | Leave each host memory for a successor, so that no member stops first |
| An older daemon that has missed a layout, or an older waiting candidate, can become a domain's fourth voter | Keep a machine off after `move --dead` |
| Beside a member of 0.1.0, a silent voter that a standby replaces can exit too early, and three crashes then lose the array | Assign standbys after the last such member has left |
| If new machines answer at the addresses of cut-off ones, an intact array is reported as `lost`. An `upgrade` meanwhile can lose it, or leave its slots down | Power a machine off before you replace it |
| An attach can fence the signer that has the only copy of a damaged cache line, or that still uses a partitioned home | Start no standby signer beside a working one |
| One lost line of a cache array of 0.1.0 loses the volume. Without a cache array, a host that fakes lost homes can cause a stale read | Migrate soon after the upgrade |
| A new volume can take the unused memory of an older one in another container | Divide it with `memory_mib` |
| A drain ends if both of its files are deleted while no daemon runs | Delete no file of a drained host |
| A hung older enclave can keep its slot down and stall `upgrade`, or be killed just after it has become the voter | Resume it first, or kill it while the other 12 vote |
| Beside a member of 0.1.0, the slots of a rebooted host can stay down | Run `declare-dead` |
| `upgrade` stops at an array with a lost sector or line | Write that sector first |
| `upgrade` times out if two older members lose their session while each has a successor | Pause no process meanwhile |
| While members are silent or cut off, an older signer can block every other attach | Stop that signer |
| Enclaves of 0.2.0 give signers `Unavailable` for a lost array | Go by `status` |
