# A joiner whose last range was delayed counted as lost

A model tester of freshness delayed the reply with a joiner's last range, and restarted three other members. The array was reported as lost, and then became healthy.
The tester saw it in `status`. The signer's report had the same cause.

## Cause

A joiner reported `is_missing_ranges` for any unfinished range, although the reply to a request may only be delayed.

## Fix

It now reports only a range that it has not requested yet. Such a range needs a new gather, and so a read quorum.
Asking whether the decoder is alive would not do: the reply of a dead decoder can still be in a socket.

Test: `a_joiner_counts_as_lost_only_if_delayed_replies_cannot_complete_its_refill`.

## Cost

An array that is lost while a joiner waits for its last window of ranges stays `Unavailable` for the signer.

That rule was wrong with a second joiner. The [refill check](shared-refill-replies-reported-as-lost.md) has replaced it, and its cost.
