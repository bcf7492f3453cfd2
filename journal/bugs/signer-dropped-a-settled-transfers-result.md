# The example signer dropped a settled transfer's result

Found by a model tester of the clients. A payment that waited behind a transfer and 31 others evicted its receipt just after the settlement. The caller never got the signature or the refund notice. `delete` did the same.

## Cause

Only a pending receipt was protected, and the settlement returns no result.

## Fix

The receipt stays in `unfetched_keys` until the caller [acknowledges](unknown-outcome-dropped-a-transfers-result.md) the result. Eviction and `delete` answer `retry` meanwhile, and name the payment.

Cost: a transfer that nobody acknowledges stops its wallet after 31 more payments.

## Test

`a_settled_transfer_keeps_its_result_until_it_is_fetched`. `pending_transfers_beyond_a_limit_are_refused_until_they_settle` required the eviction of an unfetched receipt, and now acknowledges it first.
