# A partly connected member is not healed

**Open.**

**Found** from a model tester's lead, and reproduced on real processes.

**How it shows.** A machine reaches 3, 6 or 9 of its 12 peers, and still gets the signer's writes. `status` counts its member as down, and fails. No standby replaces it. Calls succeed, and the member keeps all its shards.

**Cause.** A member counts as stalled only if it holds `stable` back. A standby also needs 10 voters that find the member silent or stalled, and no seal removes a member that answers its proposer.

**Not attempted.** Voters would have to accept a standby on other members' reports about a member that is up to date. Both sides of a partial partition report each other, so that could replace the wrong ones.

**Workaround.** Restore the network, or power the machine off.

**Test.** `a_member_that_reaches_half_of_its_peers_is_replaced`, which is expected to fail.
