# A dead machine beside a lost home blocked every attach

Found by a model tester of upgrades. A volume without a cache array had a lost home, and a machine with one of its four blank enclaves died. The home became `unavailable`, so no signer attached the intact ones. `declare-dead` and `move --dead` refused.

## Cause

Each attach needs fresh answers that show the loss. A standby's enclave has not seen its predecessor exit, and `declare-dead` refused every array without a quorum.

## Fix

`declare-dead` accepts slots that complete a loss together with at least one blank slot, and returns once the array is `lost`.

## Limit

Attaches still fail until that command, and without a free standby until the host runs again. Nothing stores the loss, and a silent slot alone may be a member that serves the predecessor.

After a loss by reboots, [the command refuses](declare-dead-refuses-a-loss-by-reboots.md).

`declare_dead_lets_signers_attach_beside_a_lost_home_with_a_dead_host` failed before.
`an_attach_succeeds_beside_a_lost_home_that_no_longer_shows_its_loss` shows the limit, and is expected to fail.

**Closed in 0.4.0.** What remained open needed a [deleted mode](../deleted-modes.md), whose tests are deleted too.
