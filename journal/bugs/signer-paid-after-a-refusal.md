# The example signer could make a payment that it had refused

Found by a model tester of the clients, by reading. An unanswered attempt waits at a paused standby. Its repeat is refused for the balance. The wallet is credited, and the first attempt pays.

## Cause

A refusal left no record.

## Fix

The wallet stores the key and a digest of each refused payment before the answer leaves. With 16 records, or without a wallet, the answer is `failed`.

Two designs were rejected. A refusal among the receipts would make a signer of release 0.1.0 sign it with counter 0. Refusing every key below the dropped records would let 17 bad requests with high keys end a wallet.

Cost: a refusal takes a write, and the same payment needs a new key afterwards. A signer of an earlier release ignores and drops the records.

## Test

`a_delayed_attempt_of_a_refused_payment_pays_nothing`. The seeded schedules of `example_transfers` check after each step that no refused payment was made.
