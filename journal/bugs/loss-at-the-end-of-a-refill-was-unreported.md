# A loss at the end of a refill was never reported

A model tester of the protocol's fixes dropped the last replies to three joiners, and killed a fourth member. The array stayed `unavailable`, and the signer's error stayed retryable.

A joiner that had requested all its ranges never counted as lost, even after the sessions that could carry the replies had ended.

The [refill check](shared-refill-replies-reported-as-lost.md) tells a dropped reply from a delayed one: a later answer of the same peer has arrived.

Test: `a_loss_at_the_first_or_last_range_of_a_refill_is_reported`.
