# The drain of a renamed host said that a reboot was safe

**Found by** a model tester of runbooks, as a lead, and then reproduced.

**How it showed.** A host got a new name in `hosts.toml`, and its daemon was restarted. Its members kept voting, but `restart-host --drain` reported it as safe to reboot. `check-restart` and `move` counted in the same way.

**Cause.** The layout and the enclaves' sockets have the old name, so neither the command nor the new daemon saw a slot on the machine.

**Fix.** The three commands refuse while a member may vote on an [unlisted host](unlisted-host-hid-its-members.md), which may be any listed machine.

**Cost.** A dead host must stay in the file until its slots are moved, or no other host can be drained.

**Test.** `a_renamed_host_is_neither_drained_nor_empty`.
