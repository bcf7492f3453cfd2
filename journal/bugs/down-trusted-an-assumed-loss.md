# `down` erased an intact volume that hosts had assumed to be lost

Found by a model's review of the commands, and shown on real processes. Two of five machines and the signer were cut off, and new machines took the two addresses.
`status` said `lost`, and `healthy` once the old machines were back. In between, `down --yes` without `--force` erased the volume, although its signer still ran.

## Cause

A host that finds no member for a slot assumes that it is dead, as after a reboot. `down` took four such blank candidates as proof that no signer can be served, and any blank enclave if the array was `lost`.

## Fix

`down` no longer reads the array's state. While any member has shards, a blank enclave counts only if its predecessor's exit was observed or declared, and no host is silent. The same run then refused, and the array recovered.

Cost: after a loss by reboots, `down` needs `--force` unless four survivors have heard the signer close.

The false `lost` remains, because a new machine and a rebooted one give the same answers. An array of only blank enclaves is still erased: that destroys no shard, but removes the credential.

## Tests

`down_refuses_after_a_killed_signer_while_hosts_only_assume_a_loss` failed before. `blank_standbys_do_not_answer_for_cut_off_members` required that `lost` permits the erasure, and now requires a refusal.
