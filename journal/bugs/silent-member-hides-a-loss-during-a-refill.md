# A silent or older member hid a loss during a refill

**Found by** a model tester of the protocol's fixes.

**How it showed.** Four to six members of each array crashed up to 0.8 s apart, and one other hung. 3 of 4 lost arrays were still `unavailable` after 40 s, and the signer's error was retryable. Enclaves of protocol version 2 under new hosts had the same effect without a hang. The previous release reported all 4.

**Cause.** A joiner counts toward a loss only after its [refill check](shared-refill-replies-reported-as-lost.md), which needed the answer of every remaining member. Older enclaves have no such check.

The answer cannot simply be omitted: a silent member may have sent the ranges that complete the refill. The previous release reported those arrays as lost too, wrongly.

**Fix.** The others bound what the silent member can deliver (`member/served_ranges.rs`). Each range that it has decoded needed their shards, so they list the ranges that it has fetched in this segment. Beyond those, it can finish only the gathers that were open when the last restarted member died.
The joiner reports the loss if it lacks more ranges than both together. A decoder now opens at most a quarter of an array's ranges, so that this also works for small arrays.

A member that withholds its answer, because it has a session with a restarted member, still answers the new request. The joiner waits 2 s for that, and then does not take it for silent.

Making the joiner refuse the silent member's ranges was rejected. That makes the report true by destroying an array that could recover.

**Tests.** `a_loss_during_a_refill_is_reported_although_another_member_is_silent` failed before. `an_array_that_the_replies_of_a_silent_decoder_restore_is_not_reported_as_lost` fails without the list, and `an_array_that_the_open_gathers_of_a_silent_decoder_restore_is_not_reported_as_lost` with a bound that is one lower.

**Cost.** Two messages in protocol version 5, and one bit per range and peer.

## The first fix lasted 2 s

A model tester of the core ran it on real processes. `status` said `lost`, and then `unavailable` again; with the member paused earlier, or its machine off, it never said `lost`.
The transport closes a silent member's session, and the check needed a `Join` for every slot without one. The schedules had left that session open.

Only a slot that a blank enclave asks for now counts as restarted, and any other is silent. `a_loss_during_a_refill_stays_reported_without_a_session_to_the_silent_member` failed before, and the tester's three cases pass.

## Why the last ranges have no fix

Let the joiner lack only the ranges that the silent member could have decoded, at most 64 or a quarter of the array beside those that it has fetched. In one history that member has the shards, and the array recovers when it returns. In the other it has not.
Every node that answers has seen the same messages in both, so no report of a loss is true in both.

`a_loss_at_the_last_range_of_a_refill_is_reported_although_another_member_is_silent` demanded that report, and was expected to fail. Its expectation was wrong.
`a_loss_at_the_last_range_of_a_refill_is_reported_once_the_silent_member_answers` replaces it. It runs both histories, compares every message that the other nodes get, and requires the recovery in one and the report in the other.

Members of protocol version 2 tell neither their sessions nor what they have served, so the same holds for any range among them. Restarting the joiner or the silent member makes its slot blank, which counts.
