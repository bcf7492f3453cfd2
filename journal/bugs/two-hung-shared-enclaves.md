# Two hung shared enclaves keep their slots down

**Open. Found by** running the supervisor's tests on shared enclaves.

**Schedule.** A shared enclave hangs. Its successor starts at the spare address, and hangs before all its members have swapped. A dedicated slot would now get a third enclave, but a machine has no address and no capacity for one.
Neither may be killed: the first has voters that no record has replaced, and the proof for the second one's candidates needs a voter of the slot that answers.

**Effect.** Each array of the group lacks one member, and the host replaces no other enclave. No shard is lost. Standbys take the slots if the volume has any.

**Not tried.** An unsealed majority that still lists the first enclave's member would show that the candidate is no member. That weakens the rule for a kill, and needs its own argument that the silent voter is not handing over.

**Test.** `a_hung_shared_enclave_is_replaced_although_its_successor_hangs_too`.
