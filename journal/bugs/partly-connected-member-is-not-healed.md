# A partly connected member is not healed

**Open.**

**Found** from a model tester's lead, and reproduced on real processes.

**How it shows.** A machine reaches 3, 6 or 9 of its 12 peers, and still gets the signer's writes. `status` counts its member as down, and fails. No standby replaces it. Calls succeed, and the member keeps all its shards.

**Cause.** A member counts as stalled only if it holds `stable` back. A standby also needs 10 voters that find the member silent or stalled, and no seal removes a member that answers its proposer.

**An incomplete attempt.** With voters that accept any standby, the test's standby fills and one seal swaps it in, because a proposer that cannot hear the member has a `RemovalProof`. So only the evidence is missing, in two places:

- The voters. Reports about peers are ambiguous, since both sides of a partial partition make them. The member's own report that it lacks a read quorum is not, for a voter that has one without it. That needs a new message, and covers 4 or more lost links. With exactly 3, the member has a quorum, and its host's successor would take the slot back.
- The controller, which starts the standby. It could compare each voter's sessions. But a host's report wakes no voter, so that count can be a minute old, and from before a new enclave's sessions came up. It would then start standbys for healthy members.

Neither was built. The member keeps every shard and counts toward commits meanwhile.

**Workaround.** Restore the network, or power the machine off.

**Test.** `a_member_that_reaches_half_of_its_peers_is_replaced`, which is expected to fail.
