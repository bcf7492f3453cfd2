# `status` reported a loss while the last refill reply was on its way

A model tester of freshness delayed the reply with a joiner's last range, and restarted three other members. `status` said `lost`, and later `healthy` with every sector.

It counted a joiner whose progress had not moved for 300 ms, so a timeout stood in for proof.

A joiner now counts only while it has a range that it has not requested, for which no reply can exist.

The cost: an array that is lost during the last window of a refill stays `unavailable`. Nobody can tell a dropped reply from a delayed one, and cancelling the requests would destroy an array that could recover.

`a_joiner_whose_last_replies_may_be_delayed_is_no_loss` holds the rule.

That rule was wrong with a second joiner. The [refill check](shared-refill-replies-reported-as-lost.md) has replaced it, and its cost.
