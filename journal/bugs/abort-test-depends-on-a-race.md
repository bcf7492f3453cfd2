# The test of a queued `Abort` does not always fail without its fix

**Open.** The test is too weak; the product has the rule.

**Found by** the mutation run. `resumed-enclave-runs-before-its-abort` survived 2 of 4 runs of `an_enclave_that_resumes_with_a_queued_abort_replaces_no_member`.

**Cause.** Not traced. The test uses real processes and signals, and does not control what the resumed enclave's first iteration sends.
