# `move` chose a host of 0.1.0 for a volume with standbys

**Found by** a model tester, by reading.

**How it showed.** Reproduced with mock hosts: an empty host of 0.1.0 got the slots.

**Cause.** Only `assign-standbys` looked at the hosts' releases. Such a host drops the standbys from its layout, so its restarted enclave would remove a member that had healed on one.

**Fix.** It is no target while the layout has standbys, and naming it is refused.

**Test.** `a_legacy_host_gets_no_slot_of_a_volume_with_standbys`.
