# A lost array was reported as retryable, and a timeout named nothing

After a fourth loss every call returned `Unavailable`, for which `is_retryable()` is true, so a signer retried forever. A `wait_erased` that one paused member held back said only that it "did not finish".

The writer kept counts, not slots, and told the volume nothing while a quorum answered. It now reports each slot's state on every change, and the library returns `Error::Lost` once too few members can hold shards ([health.md](../health.md#lost)).
`a_fourth_loss_is_permanent_in_every_tool_and_a_pause_is_not` and `wait_erased_names_the_array_and_the_member_that_holds_it_back` cover it.
