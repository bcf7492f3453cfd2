# An attach outlasted `attach_timeout`

Found by a model's comparison of the documents. `attach_timeout` should bound an attach, but each label that arrives restarts it. On a slow link an attach so takes as long as its labels do.

The predecessor is fenced by then, and a new attach starts again with the first label. With a fixed deadline, no attach on that link would ever finish.
## Fix

If labels still arrive at the deadline, the attach succeeds, and the volume reads the rest. Every call waits for the last label, within its own timeout.
A migration keeps the restarting timeout. Cost: the check before fencing must now fit `attach_timeout`, so a takeover from a connected signer on a slow link needs a larger value.

Tests: `an_attach_ends_at_its_timeout_although_labels_arrive`, `calls_wait_for_the_labels_that_an_attach_has_left_unread`.
