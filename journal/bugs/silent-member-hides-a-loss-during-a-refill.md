# Open: a silent or older member hides a loss during a refill

**Found by** a model tester of the protocol's fixes.

**How it showed.** Four to six members of each array crashed up to 0.8 s apart, and one other hung. 3 of 4 lost arrays were still `unavailable` after 40 s, and the signer's error was retryable. Enclaves of protocol version 2 under new hosts had the same effect without a hang. The previous release reported all 4.

**Cause.** A joiner counts toward a loss only after its [refill check](shared-refill-replies-reported-as-lost.md), which needs the answer of every remaining member. Older enclaves have no such check.

**Why the answer cannot be omitted.** A silent member may have sent the ranges that complete the refill. The previous release reported those arrays as lost too, wrongly. `an_array_that_the_replies_of_a_silent_decoder_restore_is_not_reported_as_lost` is such a schedule.

**Why the others cannot answer for it.** A decoder can have 64 gathers open, for a candidate that reached only it. Let the three members answer those just before they die, and let its requests to the others be delayed.
No member that answers the check has seen any of that, yet the decoder finishes all 64 ranges when it returns. So while a joiner lacks at most 64 ranges, as in the test, no report of a loss can be true in both histories.

| option | why it was not built |
|---|---|
| The joiner refuses the silent member's ranges from then on | That makes the report true by destroying an array that could recover |
| Each member counts the requests of the silent one that it has answered, and the joiner reports a loss if it lacks more ranges than those and 64 | Sound for large arrays only if the restarted members are dead. But a member also withholds its answer while it has a session with one of them, and only a timeout would tell that from silence |

Restarting the joiner or the silent member makes its slot blank, which counts.

**Test.** `a_loss_during_a_refill_is_reported_although_another_member_is_silent` is expected to fail. No test covers the older enclaves.
