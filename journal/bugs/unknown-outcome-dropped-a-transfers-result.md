# A fetch with an unknown outcome released a transfer's receipt

Found by a model tester of the example signer. The repeat of a settled transfer got `retry`, but its write committed. A waiting `delete` or 32nd payment then dropped the receipt, so the caller never got the signature or the refund notice.

## Cause

`apply_payment` cleared `unfetched_keys` in the commit that precedes the answer.

## Fix

The fetch writes nothing. `release_receipt` clears the key in a second update, after the answer is written.

Cost: one more update per transfer. If it fails, or the signer dies before it, the caller must repeat a transfer whose result it has. The `retry` of the blocked request names it.

## Still open

The host can drop a written answer, and a `delete` or 32nd payment that the caller has already sent then drops the receipt. The signer cannot tell that from a delivered answer. It would need an authenticated acknowledgment: the example authenticates no caller, and every existing caller would stop after 31 payments. That was not attempted.

## Tests

`a_settled_transfer_keeps_its_result_if_the_fetch_has_an_unknown_outcome`. Expected to fail: `a_settled_transfer_keeps_its_result_if_the_host_drops_the_written_answer`.
