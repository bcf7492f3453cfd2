# A member of 0.1.0 kept three rebooted slots from refilling

**Found by** a model tester of planned work, on real processes.

**How it showed.** A revert to 0.1.0 is interrupted after its first slot, and the array is healthy. A host with 3 members reboots, and their new enclaves are still blank after 75 s.

**Cause.** A rebooted host has seen no exit, so its enclaves are candidates, which fill before they replace anyone. A candidate waited for the holds of 10 voters, and a member of 0.1.0 serves only enclaves that the record lists.

**The fix that was undone.** At first, every enclave beside a member of 0.1.0 sent a `Join` instead. But a `Join` removes a member that is only silent, which [lost data](join-removed-a-silent-member.md).
This entry then claimed that no other fix exists, because the 9 newer voters could neither decode nor decide a swap without the tenth. That was wrong: it answers their `Fetch`, and votes on a swap as on a join.

**Fix.** A candidate counts members of 0.1.0 toward those 10. The count only decides when to start: one hold keeps `stable` back, and a swap still needs the hold of its proposer and a probe of 10 voters. With fewer than 5 newer voters, it catches up after the swap.
Under load, a candidate then kept 14 pending sectors, because its own repair had no quorum. Such a candidate now requests their ranges from the decoders again.

**Tests.** `three_rebooted_slots_refill_beside_a_member_of_version_1`, `a_candidate_beside_members_of_version_1_gets_a_sector_that_its_decoder_missed` and `clones_beside_members_of_version_1_fill_under_load_before_they_replace_cut_off_members`.
The tester's unchanged case refills in 3 s. A copy with a verified load, and 6 or 10 slots on 0.1.0, passes too.

**Cost.** Beside 0.1.0, a candidate repeats the range of an undecodable sector with each attempt to repair it.

**What remains, and why.** If all 10 remaining members run 0.1.0, nobody serves a candidate, and their released code only grants a `Join`.
Take a second history in which the three members are cut off, and the enclaves run on clones of their machines. Every running node gets the same messages in both, and in the second those joins destroy three intact members.
A lost sector also keeps such a candidate waiting, because members of 0.1.0 give it no answer for a proof of loss.
`declare-dead` supplies the missing fact. `three_rebooted_slots_refill_beside_ten_members_of_version_1` is expected to fail, and `three_slots_that_are_declared_dead_refill_beside_a_member_of_version_1` passes.
