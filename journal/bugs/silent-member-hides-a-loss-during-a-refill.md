# Open: a silent or older member hides a loss during a refill

**Found by** a model tester of the protocol's fixes.

**How it showed.** Four to six members of each array crashed up to 0.8 s apart, and one other hung. 3 of 4 lost arrays were still `unavailable` after 40 s, and the signer's error was retryable. Enclaves of protocol version 2 under new hosts had the same effect without a hang. The previous release reported all 4.

**Cause.** A joiner counts toward a loss only after its [refill check](shared-refill-replies-reported-as-lost.md), which needs the answer of every remaining member. Older enclaves have no such check.

**No fix was built.** A silent member may have sent the ranges that complete the refill, so omitting its answer would again report recoverable arrays as lost. Restarting the joiner makes its slot blank, which counts.

**Test.** `a_loss_during_a_refill_is_reported_although_another_member_is_silent` is expected to fail. No test covers the older enclaves.
