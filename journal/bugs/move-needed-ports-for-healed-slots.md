# A move needed free ports for healed slots

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Members and standbys took all of a host's `ports`. After healing, `move --dead` always failed with "no port is free".

**Cause.** The network check opened a new port for each moved slot, also for one that keeps its standby's port.

**Fix.** It opens ports only for slots that get a new enclave.

**Cost.** `move` does not test the inbound path to a host whose slots all stay in place. `status` shows a firewall in front of those voters.

**Test.** `a_slot_that_stays_on_its_standby_needs_no_free_port`, which failed before.
