# An oversized quote ended a shared enclave

**Found by** a model tester that read the code.

**Cause.** `Attest` took a quote of any size that fits a request's line. With 65,350 bytes, the next dial exceeded a Noise message and panicked in the transport. That ends the process, with all its members. A smaller one above 48 KiB replaced valid evidence with one that no handshake carries.

**Fix.** `Attest` and `Assign` refuse a quote above `MAX_QUOTE_BYTES`. A limit in the decoding of `Quote` was tried first, but the untagged variant of `Request` hides the cause of such an error.

**Test.** `an_oversized_quote_is_refused_and_the_previous_evidence_stays`.
