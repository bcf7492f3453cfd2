# A resumed enclave asked to join before it read its Abort

**Found** by reading the [previous fix](stale-proof-killed-a-resumed-voter.md), and reproduced on enclave processes.

**How it showed.** A paused joiner had an `Abort` queued. It resumed while the slot's member was paused, sent `Join`, and exited. The voters replaced the live member with the dead joiner, which cost one member.

**Cause.** The event loop ran the member before it served the control socket. One iteration is enough to send a `Join`, or a candidate's promise.

**Fix.** An enclave that no record lists reads its control connections before each iteration, with or without an event.

**Not covered.** A request that was sent, or was being sent, when the enclave hung can still be granted. That equals a crash of that enclave.

**Cost.** Two more system calls per iteration, until a record lists the enclave.

**Test.** `an_enclave_that_resumes_with_a_queued_abort_replaces_no_member`, which failed before.
