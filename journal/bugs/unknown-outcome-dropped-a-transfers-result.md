# A fetch with an unknown outcome released a transfer's receipt

Found by a model tester of the example signer. The repeat of a settled transfer got `retry`, but its write committed. A waiting `delete` or 32nd payment then dropped the receipt, so the caller never got the signature or the refund notice.

## Cause

`apply_payment` cleared `unfetched_keys` in the commit that precedes the answer.

## Fix

Only the caller's `acknowledge` request clears the key. It fails while the transfer has no result, and a replay changes nothing, because an idempotency key is used once.

Cost: one more request per transfer. A caller of 0.2.0 gets `retry` for `delete` and for the 32nd payment after a transfer, until it acknowledges. That answer names the request.

## The failed first fix

The signer cleared the key itself, after it had written the answer. But the host can drop a written answer, and deliver a `delete` that the caller sent early. The signer has the same input as in a run in which the answer arrived, so only something that the caller sends after the result can tell them apart.

Other payments need no such request. Their first answer is their result, and the documented rule holds a `delete` or the 32nd later payment back until then. A transfer settles on another signer's message, after its caller has had an answer.

## Tests

`a_settled_transfer_keeps_its_result_if_the_fetch_has_an_unknown_outcome`, `a_settled_transfer_keeps_its_result_if_the_host_drops_the_written_answer` and `an_acknowledgment_before_the_result_releases_nothing`. `a_settled_transfer_keeps_its_result_until_it_is_fetched` uses real processes.
