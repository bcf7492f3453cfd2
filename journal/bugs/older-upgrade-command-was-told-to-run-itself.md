# An older `upgrade` command was told to run itself again

**Found by** a model tester of the fixes to planned work.

**How it showed.** On upgraded hosts without memory for a second table, the previous release's `upgrade` timed out, and advised running `ramvault upgrade`.

**Cause.** A host stops a voter without a successor only if the layout names its occupancy. Older commands name none.

**Fix.** The message asks for the command of the host's release. The refusal stays: without the occupancy, the host cannot tell this layout from an old or wrong one.

**Test.** `a_host_that_keeps_an_unnamed_voter_asks_for_the_command_of_its_release`.

**Cost.** Such hosts need the new command for `upgrade`.
