# `declare-dead` refuses beside a home that reboots have lost (open)

**Found by** a model tester of the operator's commands, on real processes.

**How it shows.** Two reboots lose a home of a volume without a cache array. Then a host dies that has a standby of that home, but none of its blank enclaves. The home becomes `unavailable`, no signer attaches the others, and `declare-dead` refuses. Start that host again.

**Cause.** After a reboot, `is_member_lost` assumes an exit only while every host with a standby answers. `completes_loss` needs one slot that counts as exited.

**Rejected.** A blank enclave on the slot's own host could count as an exit. But [new machines at the addresses of cut-off ones](replacement-machines-reported-a-loss.md) look the same, and so does a slot that votes on the silent host's standby.
A declaration lets blank enclaves replace such members before they have filled, so that rule would risk a loss to end a refusal.

**Test.** `declare_dead_restores_a_loss_by_reboots_beside_a_dead_standby_host` is expected to fail.

**Closed in 0.4.0.** What remained open needed a [deleted mode](../deleted-modes.md), whose tests are deleted too.
