# A drain approved a reboot beside another volume's voters

**Found by** a model tester, with two volumes on seven machines. `restart-host --drain` printed "safe" for one volume, and the reboots lost the other.

**Cause.** The command speaks of the machine, but counted only its own daemon's enclaves. So did `check-restart`.

**Fix.** Both ask the daemon what else occupies its machine, and fail unless the answer is nothing. A daemon has no right to drain another volume, so each is drained by its own command. A refused drain stays held, and the last one prints "safe".

| source | covers | used |
|---|---|---|
| the process list | no other PID namespace | no |
| the enclaves' abstract socket names | every release and user, in one network namespace | yes |
| a lock in `/proc/locks`, which enclaves inherit | every container, enclaves without a daemon, and a daemon that could start a standby; not release 0.3.0 | yes |

The lock has the boot id, because simulated machines share one kernel. A deployment that is wholly on one machine is exempt: a real reboot ends it anyway.

**Tests.** `only_the_drain_of_a_machines_last_volume_approves_its_reboot`, `enclaves_in_another_container_forbid_a_reboot_also_without_their_daemon`.
