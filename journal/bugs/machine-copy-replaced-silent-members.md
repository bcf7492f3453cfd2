# A copy of a machine replaced silent members before it had filled

**Found by** a review of the fix for [the pause after a reboot](reboot-paused-writes.md). No release has it.

**How it showed.** In the simulator, at a reduced reserve for spares, three copies of machines whose members were cut off took their slots while empty. One crash was then a fourth loss.

**Cause.** The same hardware identifiers with another boot id counted as proof of a reboot. An exact copy has those too, so a hint permitted the removal of a member that held data.

**Fix.** That rule is removed, with `boot.json` and the assignment's `rebooted_members`. Only an observed exit or `declare-dead` lets an empty enclave replace a member.

**Cost.** At a reduced reserve, a reboot pauses writes again until its fill ends.

**Test.** `a_copy_of_a_machine_removes_no_silent_member_at_a_reduced_spare_limit`.
