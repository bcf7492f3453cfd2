# A move onto a standby that the voters refused never finished

**Found by** a model tester of healing, on real processes.

**How it showed.** In a partial partition, a standby started an enclave for a member that its peers still heard, and `move --dead` gave the slot that address. After the partition, every `move` timed out with the successor at 0%.

**Cause.** The enclave had started as a standby, which never copies from the incumbent. Its host cancels such an enclave only on a standby, and the address was now the slot's own.

**Fix.** The host cancels a standby's enclave at the slot's own address once 4 voters refuse it. The next one starts as a successor. A voter ignores the cancellation.

**Cost.** One more start.

**Test.** `a_move_onto_a_standby_that_the_voters_refuse_finishes`, which failed before.
