# `down` of one volume erased another

Found by a model tester who read the erasure, and shown on real daemons. A deployment had the volumes A and B, and B was erased. The daemons were paused, except that of a new machine, which could therefore get no layout.
`down --yes` ran in a copy of B's directory, and the daemons resumed 8 s later. It printed "the volume is erased", and A was gone.

## Cause

1. If some hosts answered and none of them had a layout, `down` concluded that the deployment was already erased, and skipped the checks for a signer and a migration. The status waits 1.7 s for a host, and the erasure far longer.
2. That step relied on a host's refusal to erase a volume that the request does not name. But it first sent the `EraseVolume` of release 0.3.0, which names the deployment's first volume, whichever one the command had chosen.

## Fix

The conclusion needs an answer from every host. `EraseVolume` is sent only if the first volume is among those to erase.

## Tests

`a_host_without_a_layout_does_not_prove_that_silent_hosts_are_erased` failed before. It also runs `down` on A while A has a signer.
