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
