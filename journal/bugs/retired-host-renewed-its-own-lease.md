# A retired host renewed its successor's lease

Found by a model tester of hosts, on real processes. `3f0c260`, which has no leases, loses the array too.

**How it showed.** After `move --dead`, the machine booted with its control port firewalled, and its successor waited beside the slot's live member. When that member died, the successor joined as the rack's fourth voter. The rack's reboot lost the array.

**Cause.** A host grants the [leases](waiting-candidate-joined-on-a-retired-host.md) of its own slots from its own layout, without confirmation.

**Not attempted.** These leases could need the confirmation that a standby's need. No waiting successor could then join while most daemons are stopped, and a boot beside a silent member would still refill the slot.

**Fix.** The [arrays now enforce the limit](../failure-domains.md), and the leases are deleted.

**Test.** `a_retired_host_that_reaches_no_daemon_does_not_replace_a_member_that_dies_later`.
