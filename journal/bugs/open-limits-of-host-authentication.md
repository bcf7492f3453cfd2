# Three limits of the hosts' authentication (open)

Argued by a model's reading of the documents. The first has since been closed by [a key per host](../host-keys.md), and the third by deleting shared keys.

| limit | why it is open | test |
|---|---|---|
| A host that also controls the network can answer in another's name, and so lie to `status` or `down` | Every host is installed with the same files, so nothing distinguishes them. A key per host needs a new enrollment step, and was not built. It gains little while each host holds the simulated platform key, with which it can pass for any enclave. | `a_host_cannot_answer_in_the_name_of_another` |
| A host that missed a rotation accepts the old key until any host or command reaches it | It has received nothing since the rotation, so it cannot know. Requiring a majority's confirmation before each change was rejected, because it would lock the operator out in an outage. `rotate-key` names such hosts. | `an_isolated_host_that_missed_a_rotation_refuses_the_old_key` |
| Under a control key of 0.1.0, no layout's signature is verified | Every host holds that secret and could sign, and hosts of 0.1.0 drop signatures. One `rotate-key` ends it. | `a_shared_key_of_control_protocol_1_verifies_values` |

## Why they stay open

Each needs a secret key. A host that only drops, delays, replays and reorders messages and restarts processes has none of these attacks, and none reaches a sector's secrecy or freshness.

- **Another's name.** A host is installed from the same files as every other, so whoever has one disk can compute everything that another host can. Only a secret per host, whose public half reaches the operator outside the network, changes that. No existing deployment has one, and a key that is pinned at first use comes over the attacker's network.
- **A missed rotation.** Take two runs. In one, the other hosts rotate the key while this host is cut off, and the old key then sends `down`. In the other, they die, and the operator sends `down` with the same key. This host has the same input in both.
  So no design has all three of: a rotation while a host is down, a `down` that erases the surviving hosts, and a refusal of the old key. The first two are released behavior, and both are needed in an emergency.
  Giving up the second, by a majority's confirmation before each change, would close the gap, and was not built: after the loss of most machines, no command could erase or reuse the rest. An expiry of keys would need a trusted clock, and still leaves its lifetime.
  What remains is that the operator knows each such host, which had [two gaps](rotation-named-too-few-hosts.md).
- **The shared key.** The operator's only secret is one that every host has, so any host can produce whatever the operator can. No check can tell their values apart. A new secret is the only remedy, and that is `rotate-key`.

## A host that is no longer cut off

The argument on a missed rotation covers only a host that reaches no peer. One whose link had returned still obeyed the old key until its next synchronization, up to 5 s later, so whoever polled it with that key won the race.

A host with a volume now asks up to 8 peers before a request that changes its enclaves or keys, unless it has dialed one within 8 s. A daemon already asked up to 32 at its start, which is how a reinstalled one with an old `control.pub` catches up.
Cost: such a request waits up to 1 s on a host whose peers are silent. The test is `a_host_that_was_cut_off_asks_a_peer_before_it_obeys_a_key`. Peers that missed the rotation too cannot help.

## The first contact, and a leaked key

| limit | why no design closes it | expected to fail |
|---|---|---|
| A host's key is trusted at the first contact | Until then, the host has nothing that the operator knows and another holder of the platform key lacks. Only a comparison outside the network, with the key in its log, tells them apart | `an_impostor_with_the_platform_key_is_refused_at_the_first_contact` |
| A leaked control key can rotate first | Both holders can send the same bytes. A second key with more rights would have the same problem. Access to the hosts decides, as for a lost key | `the_operator_can_rotate_after_a_leaked_key_has` |
