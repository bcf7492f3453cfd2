# A write failed at a majority seal that had ended before it

**Found by** the simulator, with seed 27021189821. Release 0.4.0 has it too.

**How it showed.** After the faults had ended, a write failed with `OutcomeUnknown`. No answer was wrong.

**Cause.** A home had a majority seal while its writer was idle and cut off. The writer learned of it 0.3 s later, from the answers to its next write. The volume then failed every open write, because a seal can keep a write without its body.
But that applies only to the writes through the record's `start`. The writer sends each later one again in full.

**Fix.** `MajoritySealed` names the last open write that the seal has kept, and only the calls that wait for one of those fail. That also spares the calls that began during the outage and reached no member.

**Cost.** None.

**Tests.** `a_write_after_a_seal_that_the_signer_has_missed_succeeds`. The volume's model now passes that token, so its random schedules check that no acknowledged write lacks its body.
