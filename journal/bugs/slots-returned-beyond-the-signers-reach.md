# Slots returned to hosts that the signer could not reach

**Found by** a model tester of healing, on real processes.

**How it showed.** Machines came back with a firewall that dropped only the signer's connections. Their slots left the standbys, and the signer could lose its quorum. A `move` had the same gap.

**Cause.** A standby's host probed the successor's port only from its own address. A signer dialed no enclave before it was a member, so nothing tested that path in advance.

**First fix.** Slots returned two at a time under a signer. Two could still end up beyond its reach.

**Second fix.** The member that would hand over asks its owner to dial the successor, and lists the successor only after the owner has authenticated its key there. That covers returns and moves in one place.
It needs protocol version 5 on both. Below that, the host lets a slot return only while no signer is connected, or if the signer has dialed the successor by itself, as a new one does.

**Third fix.** A model tester of operations paused the signer for 8 s. Without its session nothing was tested, and all waiting slots returned; a restart of the signer did the same.
A test that has failed for 5 s now counts until a signer passes it. At first it also counted under an older signer, which cannot, so a model tester's `move` never finished after a rollback. It now [expires](signer-rollback-returned-slots-to-firewalled-hosts.md) under such a signer. `status` also names the voters that have no session with the connected signer, for which it had shown nothing.

**Open.** While the member is silent, its peers list the filled successor without a test, so a pause of 2 s returns that slot. Four such pauses stop the signer's calls until the firewall is corrected; no data is lost.
Peers could test too, but must list the successor in the end: if the member is dead, refusing leaves the array without that shard, and blocks `wait_erased`. A timeout would only lengthen the pause that it takes.
A full fix would move a voter that the signer cannot reach to a standby, which today replaces only a silent member. It was not attempted. `no_slot_returns_to_a_firewalled_host_while_its_member_is_paused` is expected to fail.

**Failed attempt.** Every voter ran the test, and listed no candidate that had not passed it. No slot returned during a pause of 30 s.
But after that member was killed, the array still had 12 voters 40 s later, whereas today it has 13 again. That exchanges refused calls for lost redundancy, so it was undone.

**Rejected.** A lasting session with the successor: a client keeps one dialed link per slot beside the expected member's, so in an idle array the two enclaves' hints would replace each other's links for ever.

**Cost.** A handover waits for one more handshake, and about 5 s for a signer that has vanished. Under an older signer or with older enclaves, slots stay on their standbys, and a `move` is not tested from the signer.
A signer that was never connected during the test is not covered. After a failed test, a `move` finishes only once a signer connects.

**Tests.** `no_slot_returns_to_a_host_that_the_signer_cannot_reach`, `no_slot_returns_to_a_firewalled_host_while_the_signer_restarts`, `status_names_the_hosts_that_the_connected_signer_does_not_reach`, `a_slot_returns_under_an_older_signer_only_if_that_has_dialed_the_successor`, and `reachability.rs` of the transport.
