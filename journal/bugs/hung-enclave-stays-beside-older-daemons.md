# A hung enclave stays beside daemons of 0.2.0

**Open.**

**Found by** a model tester of the hosts.

**How it shows.** A successor hangs while the other daemons are of 0.2.0. Its host does not kill it, and `upgrade` times out.
An enclave that hangs across its daemon's restart stays too, so its slot does not return, and `move` times out.

**Cause.** The kill of an enclave of unknown occupancy needs [proof](replaced-member-got-the-current-voter-killed.md) that most members are unsealed, which daemons of 0.2.0 do not report. That rule replaced one that killed a hung successor by the incumbent's sessions.

**Rejected.** Sessions outlast a pause. A majority in one segment may have accepted a later record that lists the hung enclave. A survey through the incumbent does not show seals either, because `ProbeReply` omits them.

**Workaround.** Upgrade the daemons.

**Test.** `a_hung_successor_is_killed_beside_daemons_that_report_no_seals`, which is expected to fail.

**Closed in 0.4.0.** What remained open needed a [deleted mode](../deleted-modes.md), whose tests are deleted too.
