# A hung enclave kept its slot from returning under a signer

**Found by** a model tester of operations, on real processes.

**How it showed.** One enclave was paused, and a standby took its slot. While a signer was connected, the slot never returned and the process was never killed. Each hang used up a standby.

**Cause.** The [dial test](slots-returned-beyond-the-signers-reach.md) needs the successor at its port before the handover. The hung process had that port, and was killed only after the handover.

**Fix.** The host also kills it once the successor has filled, and another host reports the voter of the occupancy in the successor's record. The hung process is then not the member.
The report is needed for a process that has not answered since its adoption, because its key is unknown. If it is a candidate that a pending seal still lists, the filled successor has the same shards.

**Rejected.** Skipping the dial test for such a successor would let the slot return behind a firewall.

**Cost.** While a port is blocked that way, its host asks every host for heartbeats.

**Tests.** `the_slot_of_a_hung_member_returns_under_a_signer` and `the_slot_of_an_adopted_hung_member_returns_under_a_signer`, which failed before, and `only_another_hosts_voter_of_the_same_occupancy_is_remote`.
