# Two hung shared enclaves keep their slots down

**Open. Found by** running the supervisor's tests on shared enclaves.

**Schedule.** A shared enclave hangs. Its successor starts at the spare address, and hangs before all its members have swapped. A dedicated slot would now get a third enclave, but a machine has no address and no capacity for one.
Neither may be killed: the first has voters that no record has replaced, and the proof for the second one's candidates needs a voter of the slot that answers.

**Effect.** Each array of the group lacks one member, and the host replaces no other enclave. No shard is lost. Standbys take the slots if the volume has any.

**Rejected.** An unsealed majority that still lists the first enclave's member seemed to show that the candidate is no member, and may be killed. A simulator schedule refutes that. The candidate had promised its swap, and the `Prepare` messages were delayed, so 11 voters were unsealed when it was killed.
The next record listed the dead candidate, and the silent voter wiped itself when it resumed. The kill thus turns a pause into a loss. Neither hung enclave can tell whether that promise exists, so the host would first need a seal that voids it, for which it has no request.

**Test.** `a_hung_shared_enclave_is_replaced_although_its_successor_hangs_too`.
