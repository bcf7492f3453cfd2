# Retired members blocked their slots after a false loss

**Found by** a model tester of the operator's commands. It was a regression of [raising `min_release` beside a lost array](upgrade-stopped-at-a-lost-array.md).

**How it showed.** Under daemons of 0.2.0, `upgrade` ran beside a [false `lost`](replacement-machines-reported-a-loss.md). After the cut-off machines returned, slots of the other arrays stayed unreachable for over 4 minutes, and `move` and `upgrade` timed out, in 3 of 3 runs. No data was lost.

**Cause.** Inferred: the raised `min_release` keeps the returning members from learning of their replacement, and such a daemon does not kill them.

**Fix.** Beside a lost array, `upgrade` raises no `min_release` while a host answers as 0.1.0 or 0.2.x, and its error says so. The same run then passed 3 of 3 times.

**Cost.** The intact arrays admit the older build until the daemons are upgraded and `upgrade` runs again.

**Limit.** No command can see a cut-off host's release, so the stall remains possible if only cut-off hosts run an older daemon.

**Test.** `an_upgrade_beside_a_lost_array_keeps_min_release_under_daemons_before_0_3` fails without the fix.
