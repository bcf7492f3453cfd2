# A member of 0.1.0 keeps three rebooted slots from refilling

**Found by** a model tester of planned work, on real processes.

**How it shows.** A revert to 0.1.0 is interrupted after its first slot, and the array is healthy. A host with 3 members reboots, and their new enclaves are still blank after 75 s.

**Cause.** A rebooted host has seen no exit, so its enclaves are candidates, which fill before they replace anyone. A candidate needs 10 voters that serve it, and a member of 0.1.0 serves only enclaves that the record lists.

**The fix that was undone.** At first, every enclave beside a member of 0.1.0 sent a `Join` instead. The tester's case passed. But a `Join` removes a member that is only silent, which [lost data](join-removed-a-silent-member.md), so it now needs an observed exit or a command. That brought this stall back, and the tester's case fails again.

**Why no other fix exists.** Take a second history in which the three members are cut off, and the enclaves run on clones of their machines. Every running node gets the same messages in both.
The 9 newer voters cannot decode a sector or decide a swap without the tenth. That one runs released code, which takes part only in a record that lists a blank enclave. In the second history such a record destroys three intact members.
Refusing the revert would not help, because every upgrade from 0.1.0 passes through the same mixture of members.

**What the operator does.** `declare-dead` supplies the missing fact. With that command added, the tester's case refills within a second.

**Tests.** `three_rebooted_slots_refill_beside_a_member_of_version_1` is expected to fail. `three_slots_that_are_declared_dead_refill_beside_a_member_of_version_1` passes.
