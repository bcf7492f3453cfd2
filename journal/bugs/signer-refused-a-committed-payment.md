# The example signer refused a payment that it had debited

Found by a model tester of the clients. A payment committed, and its answer was lost. During and after `ramvault migrate`, standbys answered its repeat with `refused`. A caller that then used a new key would have paid twice.

## Cause

`refused` covered every `InvalidArgument`, `InvalidConfiguration` and `Lost`. The same mistake applied to a key older than the receipts, to a deleted payer, and to a `delete` whose `wait_erased` got `Lost` after the discard.

## Fix

`classify_error` gives `refused` only for what follows from the request or from committed sectors. A volume that does not serve gives `retry`, and a retired one ends the signer. Where a repeat cannot help, the new answer `failed` says that the signer cannot tell. `retry` there would make callers loop forever.

Cost: callers must handle one more answer.

## Test

`a_committed_payment_is_not_refused_after_a_migration_a_deletion_or_a_loss`. `invalid_payments_change_nothing_and_a_deleted_wallet_stays_deleted` required `refused` for a payment that it had made, and for a `delete` that later succeeds. It now requires `failed` with the same texts.
