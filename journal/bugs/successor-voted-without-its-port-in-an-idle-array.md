# In an idle array, a successor without a port kept every standby from starting

**Found by** a model tester of the healing fixes.

**How it showed.** A member hung, its daemon restarted, and the array got no write for two grace periods and 10 s. It then stayed degraded although standbys were free. The bug came with successors for unresponsive enclaves.

**Cause.** Without a missed write, the host's own successor started before a standby, and took the slot. The host may not kill an enclave whose array is unknown, so the successor never got the port, yet counted as the slot's member.

**Fix.** In an array with standbys, the host starts no successor because such an enclave is unresponsive.

**Cost.** If every standby is occupied, the slot has no voter, and writes can pause at the spare limit, until a standby is free, the process resumes or an operator kills it.

**Test.** `a_standby_takes_the_slot_of_an_unidentified_enclave_in_an_idle_array`.
