# A key per host

## Problem

Every host had only the platform key, so whoever had one disk and the network could answer `status` and `down` in another's name. With [controllers](controller.md), a forged report would not even need the network.

## Options

Argued, not measured.

| where the public key comes from | verdict |
|---|---|
| The operator issues a certificate to each host | No. It needs a secret to travel to each machine, and an upgraded deployment would have none until someone did that |
| An optional field in `hosts.toml` | No. Nobody would set it, and the hosts' copies of that file may differ |
| A file of known hosts in each operator's directory | No. After a reinstallation, every operator and monitor would have to repair its own, and the hosts would have none |
| The signed layout lists the key that a command first saw | Chosen. It needs no new step at installation or upgrade, and one `trust-host` reaches everyone |

An [earlier entry](bugs/open-limits-of-host-authentication.md) rejected pinning at first use, because that contact crosses the attacker's network. It still protects against a host that is taken over later, and the log shows the key for a comparison.

## Costs

- A reinstalled host needs its key file, or one command. No design avoids that: without either, it has nothing that every other host lacks.
- The key is in `keys/`, because everything in `hosts/NAME` may be deleted under a running volume.
- A program of 0.3.0 drops the field, which voids its copy's signature. Listing the keys only once every daemon was new did not suffice: the upgrade check's old `bench` rewrote `layout.json`, and the new commands refused it. Decoding now restores the later fields from the signed copy.
- One more signature and verification per control connection.
- Each holder of the simulated platform key can still pass for any enclave.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Host keys

A daemon generates its own key at its first start, and logs the first 16 hex digits as `host_key`. `create` lists every host's key in the signed layout, and each later change adds those of new hosts.
An upgraded host gets its key listed by the first change after its daemon has been restarted. That first contact trusts the network, so compare `host_keys` in `layout.json` with the hosts' logs if you cannot.

A host that answers with another key counts as silent for commands, controllers and other hosts, and `status` names it. It still takes the layout and runs its own slots, but those on standbys do not return.
After a reinstallation, restore the key file before the daemon starts, or accept the new key:

```sh
ramvault trust-host --dir cluster a1
```

If the volume is erased or lost, no layout can change. Delete `layout.json` instead.
