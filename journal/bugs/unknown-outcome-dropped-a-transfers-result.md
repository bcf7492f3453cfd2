# A fetch with an unknown outcome released a transfer's receipt

Found by a model tester of the example signer. The repeat of a settled transfer got `retry`, but its write committed. A waiting `delete` or 32nd payment then dropped the receipt, so the caller never got the signature or the refund notice.

## Cause

`apply_payment` cleared `unfetched_keys` in the commit that precedes the answer.

## Fix

The fetch writes nothing. `release_receipt` clears the key in a second update, after the answer is written.

Cost: one more update per transfer. If it fails, or the signer dies before it, the caller must repeat a transfer whose result it has. The `retry` of the blocked request names it.

## Still open

The host can drop a written answer, and a `delete` or 32nd payment that the caller has already sent then drops the receipt. No signer can prevent that.
In one run the caller gets the result and sends `delete`. In another the host drops the result, and delivers a `delete` that the caller sent early. The signer has the same input in both, and must delete in the first. Waiting for more repeats does not help, because the host can replay them, and a sector cannot keep every result.

So the caller must hold something back until it has the result. An acknowledgment request would be that, and would stop every caller of 0.2.0 after 31 payments. Holding back the `delete` and the 32nd payment is the same protection without a new request, and is the documented rule for every payment.

## Tests

`a_settled_transfer_keeps_its_result_if_the_fetch_has_an_unknown_outcome`. Expected to fail: `a_settled_transfer_keeps_its_result_if_the_host_drops_the_written_answer`.
