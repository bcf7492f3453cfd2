# Control keys

## The problem

Release 0.1.0 authenticated control requests with one symmetric key, which operators and every host held. `down --yes` from a host's directory
erased a volume under a live signer in 0.2 s. Hosts also took any newer layout from each other, so one host could stop the enclaves of all.
Replacing the key meant restarting every host, and the log could not say who had asked.

The constraints: 0.1.0's directories and install steps must keep working, and a new command must drive old hosts during a rolling upgrade.

## Which file is the private key

| option | result |
|---|---|
| Keep `control.key` as a shared read-only key, and add `operator.key` | The old install steps become safe unchanged. But the documented operator with only `hosts.toml` and `control.key` could no longer `move`, and hosts would still hold a secret with which a monitor can pass for a host. |
| **`control.key` is an Ed25519 seed, and hosts get `control.pub`** | Chosen. An old key is a valid seed, so an old directory needs no conversion. A host that has the secret derives the public half, and one rotation makes its copy useless. |

## The channel

Noise `NN` gives encryption and a handshake hash, which covers both ephemeral keys and serves as the challenge. The host signs the hash and its name with the
platform key, which every host has anyway. The caller signs the hash, the request's digest and its `USER@HOSTNAME`. Noise `XX` or `KK` would need a second, X25519 key for each party,
because layouts need signatures in any case.

Trying the new handshake and falling back would make every old host log and count a refused connection on each `status`. Instead the caller always sends the old first message with a
one-byte payload, which old hosts ignore. A new host recognizes the length and starts the new handshake. That costs one round trip: 3 instead of 2 after TCP's.
There is no downgrade, because only a holder of the current secret can complete the old handshake.

## Rotation

Each key set is signed by the previous control key, and both sides of every connection send the sets that the other lacks. So a host that was down needs no
command, and the operator needs no old secret. The hard part is two operators who rotate the same key at once.

| option | why not |
|---|---|
| Break the tie by a rule, such as the lower key | Whoever has the retired key can win the tie later, which undoes the rotation. |
| Add keys, then revoke the others | Two operators revoke each other, and nobody is left. |
| Follow the chain of a majority | One host has the platform key, so with the network it can pose as a majority. |
| Paxos, in which a proposer completes the value that it finds | It could commit a key whose secret was on a laptop that died: a lockout. |
| **Claim with a ballot, and commit only one's own key** | Chosen. |

A host promises a generation to the highest ballot, and commits only what it last promised. A rotation needs a majority of claims if no host has seen another key set for
that generation. Otherwise it needs every host, because only that proves that the other has committed nowhere and no longer can. The secret is on disk before the first claim.
Both quorums also count [by the layout](bugs/stale-hosts-file-forked-the-keys.md).
The price: after a race or an abandoned attempt, one dead host delays the rotation until it returns or leaves `hosts.toml` and the layout. The old key works meanwhile.

## Layouts

The first plan was to accept a layout signed by any key of the chain. That is wrong, since the retired key is the one that hosts hold. Signing the layout again after the rotation
leaves a gap if the command dies between the two steps. So the new key set itself lists the digests of the current layout. Another command may decide a layout meanwhile.
So after the commit, `rotate-key` collects the hosts' layouts and accepted proposals, and adds a key set with the same keys that lists those of the old key. Hosts vote for no such proposal
afterwards. One host could plant a forgery there, so a layout counts only if its holders have more than 3 of array 0's slots. A decided one has 7, which leaves 4 with a domain down.
With more down, it can be missed; the next `rotate-key` then endorses it.

A signature carries the JSON that it covers, which doubles the layout's size. Signing a re-serialization was smaller, but any field that a later release adds with a default would
invalidate the layouts of every running cluster.

Under a key of 0.1.0, layouts are not verified: old hosts drop the signature, and any host could make one.

## Left open

All hosts share the platform key, so one of them that also controls the network can answer in another's name. It can lie in `status` or to `down`, but cannot sign a request.
A key per host would close that, at the cost of a different file for each machine.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Control requests

Each connection to a host runs a Noise `NN` handshake, then carries one encrypted request, or a host's session with a controller. The host signs the handshake's hash with the platform key and its own. The caller signs it with the request,
so a signature is valid on no other connection. A change needs the control key. The status key and other hosts can only read.
The host logs each change as `control request`, with the key's first 16 hex digits, the peer's address and the `USER@HOSTNAME` that the caller states.
Layouts carry the operator's signature too, which hosts and commands check whenever they take one from a host.

A host also refuses a request that names another host or another deployment. Beside up to 2,048 sessions, it serves 64 connections at a time, and closes one that has not authenticated within 5 s and 256 KiB, or earlier if a new connection needs the room. An operator's request then has 120 s to arrive.

A caller whose connection is closed before the host has read the request tries again with a **ticket** as its first bytes: the time and the host's name, signed with its key. The host keeps the connections with the 32 newest tickets,
so a flood cannot lock a key's holder out, even from the same address, unless it saturates the link or the daemon's accept loop. A ticket grants no access, and no clock has to match the host's. Both sides need control protocol 3.

The metrics endpoint has no authentication. Bind it to a private address.

### Rotate the control or status key

```sh
ramvault rotate-key --dir cluster                  # the control key
ramvault rotate-key --dir cluster status           # the status key
ramvault rotate-key --dir cluster control status   # both
```

The command rewrites the key files and `control.pub`, and every host that it does not name in a warning stops accepting the old key at once. Nothing restarts, and the volume keeps serving.
Then copy the new `control.key` to the other operators, or the new `status.key` to the monitors. A cluster without a status key gets one.

| event | result |
|---|---|
| A host is down | If its machine is silent, the command takes about 10 s, and the old key stays valid for 5 s. The rotation needs a majority of `hosts.toml` and of array 0's slots, and names the hosts that it missed, that cannot save the keys, or that `hosts.toml` lacks. Such a host accepts the old key until another host or a command reaches it, and that key can meanwhile rotate it to another. If the old key has leaked, copy the new `control.pub` to the host before its daemon starts. |
| The command is interrupted | The new keys are in `keys/rotation.json`, and every command works from that directory. Run it again: it finishes that rotation, and replaces its keys once more, because a copy of the directory may hold them. |
| Two directories rotate at once | At most one succeeds, and the other is told who has the new key. If neither does, the old key stays valid, and the next attempt needs every host of `hosts.toml` and of the layout. |
| The hosts have no volume | The rotation needs a majority of your `hosts.toml`, and of that of each host that answers. |
| A host is reinstalled | Give it the current `control.pub`. With an older one it catches up from the other hosts, by at most 255 rotations, and accepts the retired key until then. |

A host stores the rotations in `hosts/NAME/keys.json`. Each is signed by the key that it replaces, and only the current key can sign the next.
So whoever has a leaked control key can rotate first. Recover from that as from a lost key.

### A lost control key

1. Delete `control.key`, `control.pub`, `status.key` and any `rotation.json` from `cluster/keys`, and run `ramvault keygen --dir cluster control`.
   The directory needs `keys/platform.pub`. If it has none, run `ramvault keygen platform` in a host's directory, which derives that file from `platform.key`, and copy it.
2. Copy the new `control.pub` to each host, and restart its `ramvault host`. Its enclaves keep running.
3. Run `ramvault rotate-key --dir cluster`. That makes the layout that a majority of `hosts.toml` report, which the lost key signed, valid under the new key. If they differ, it takes the directory's `layout.json`, and a newer layout that more than one failure domain reports.

### A control key on a host

A host without `control.pub` takes the public half from `keys/control.key`.
Whoever reads that host's disk can erase the volume. Run `rotate-key`, and replace the hosts' `control.key` with the new `control.pub`.
