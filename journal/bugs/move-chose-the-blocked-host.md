# `move` sent a slot to the host that could not run it

A model tester of the fixes moved a standby's host, whose slots could not return because their own ports were blocked. Without `--to`, every run timed out.

The blocked host had the fewest members, so placement chose it, and it reserved the same address. The earlier tests all passed `--to`.

A moved slot's own host is now no candidate. It costs that host as a target for the command's other slots.

`a_move_does_not_choose_the_host_that_cannot_start_the_slot` fails without the fix.
