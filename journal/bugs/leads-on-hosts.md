# Four leads on hosts

A model tester found these by reading.

| lead | result |
|---|---|
| A drain that is interrupted after `HoldDrain` stays | The command announced the reboot afterwards, for up to 1.7 s. `HoldDrain` is now its last request; no test covers that order. The rest has no fix: the host cannot tell a command that was killed before its exit from one that reported success, and must keep the drain for the second. `--undrain` ends it. |
| Moved slots never count as lost after a power loss | Not reproduced: `a_power_loss_after_a_move_of_every_slot_is_reported` passes. |
| A host that boots with the disk of an earlier volume never takes the layout | Intended. Without running members it cannot tell an erased volume from one whose other hosts are cut off. It refuses requests with "the host serves another volume" until it is restarted without its `state.json`. |
| Any local user can take the name of a host's lock | [Fixed](local-user-stopped-a-daemon.md). |
