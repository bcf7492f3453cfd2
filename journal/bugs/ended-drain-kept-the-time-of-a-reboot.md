# A slot kept the time of a reboot after its drain had ended

**Found by** a model tester of operations, by reading. A test of the watch then reproduced it.

**How it showed.** A host was undrained or rebooted, and its enclave could not start. The standby waited 20 grace periods instead of one.

**Cause.** Only a working enclave ended the longer timeout.

**Fix.** A host that answers for the slot and is not drained ends it too, and a new grace period begins.

**Cost.** If the drained host had the slot on a standby, and the slot's own host answers but cannot start it, the next standby starts after one grace period.

**Test.** `a_slot_that_cannot_start_after_a_drain_has_one_grace_period`, which failed before.
