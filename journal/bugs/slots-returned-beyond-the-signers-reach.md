# Slots returned to hosts that the signer could not reach

**Found by** a model tester of healing, on real processes.

**How it showed.** Machines came back with a firewall that dropped only the signer's connections. Their slots left the standbys, and the signer could lose its quorum.

**Cause.** A standby's host probed the successor's port only from its own address. A signer dials no enclave before it is a member, so no host can test that path in advance.

**Fix.** Heartbeats say whether the signer has a session with each member. While it has one with the standby, a slot returns only if at most one other slot is returning or lacks the signer. That leaves one loss for a crash.

**Cost.** Slots return two at a time under a signer, and two can still end up where it cannot reach them.

**Tests.** `at_most_two_slots_return_to_hosts_that_the_signer_may_not_reach` and `returning_slots_leave_the_signer_a_quorum`.
