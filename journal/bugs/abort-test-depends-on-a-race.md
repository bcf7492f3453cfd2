# The test of a queued `Abort` did not always fail without its fix

**Found by** the mutation run. `resumed-enclave-runs-before-its-abort` survived 2 of 4 runs of `an_enclave_that_resumes_with_a_queued_abort_replaces_no_member`. The product has the rule.

**Cause.** The test uses real processes and signals, and does not control what the resumed enclave's first iteration sends.

**Fix.** The mutation now names `a_blank_member_sends_nothing_while_a_request_of_its_host_is_unanswered`, which closes the gate and flushes the lane in one job. The process test stays.
