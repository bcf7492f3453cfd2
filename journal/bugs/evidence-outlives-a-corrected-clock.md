# A corrected clock left a host's enclaves with expired evidence for an hour

**Fixed. Found by** a model tester, with a daemon under `libfaketime`.

**Schedule.** A machine boots with its clock 40 days behind, and starts its shared enclaves. Their evidence has already expired for every peer. The clock is corrected 10 s later, but all 9 members of the host stay blank. On five hosts the arrays can then lose no further member.

**Cause.** The expiry came from the wall clock, and the renewal from the monotonic one, which no correction affects.

**Fix.** Both use the wall clock. Evidence is renewed once that differs by an hour from the time of the last one, in either direction.

**Test.** `an_adopted_enclave_gets_evidence_once_its_build_is_known_and_again_when_that_is_due`.
