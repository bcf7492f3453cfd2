# After a restore, the example signed a transfer that was never credited

Found by a model tester. One transfer followed the last backup of the payer's volume, which was then restored and accepted. Another wallet sent 500: the payer got a signature and lost the amount, and the payee got nothing.

**Cause.** The restored channel used the slot's sequence number again. The payee's end remembered only the number and its decision, so it took the new transfer for a repeat, and confirmed it.

**Fix.** The payee's end also stores the transfer, and refuses another one with that number. The payment stays pending and unsigned. A refund would not be safe, because the payee's volume may be the one that has forgotten a credit.

**Cost.** Up to 1.3 KB of the channel's sector. The new field is last, so an existing channel reads it from its padding as unknown; that slot is unprotected until its next transfer.

**Test.** `a_restored_channel_is_credited_only_in_a_later_epoch_and_only_once`.

## Slots that release 0.4.0 decided

**Cause.** The payee took an unknown transfer for a match, so the bug remained for each slot's first transfer after the upgrade.

| option | verdict |
|---|---|
| The payee refuses a repeat that it cannot match | Every transfer whose reply was lost just before the upgrade would stay pending, although it is credited |
| The payer marks its new requests | A payee of 0.4.0 could not parse them |
| The payee answers with `UnmatchedReply`, and the payer accepts that only for a transfer that 0.4.0 has started | Chosen |

**Cost.** 32 bytes of the channel. A transfer stays pending if a new payer starts it, a payee of 0.4.0 decides it, and the reply is lost until that payee is upgraded. A payer that still runs 0.4.0 after its restore keeps the bug.

**Test.** `a_decision_of_release_4_settles_only_a_transfer_that_that_release_has_started`.

## The transfer stayed pending

The payer could give a refused transfer the payee's next number. But a backup can also hold a pending transfer that the payee has credited since, and whose slot has moved on. The payee refuses both alike, and the second would be credited twice.

**Fix.** A new transfer's number is at least its signer's epoch times 2^32, and the payee also accepts the first number of a later epoch. A restore raises the epoch, so new transfers pass, and restored ones keep their old numbers. The host gains nothing against a restored payee: it could already replay the forgotten requests in their order.

**Cost.** A payee of 0.4.0 refuses such a number, so a new payer's transfers stay pending until that payee is upgraded.

**Tests.** `a_new_transfer_settles_after_a_restore_of_its_channel` and `a_restarted_payer_reaches_a_restored_payee`.

## Still open: a restored payee

A request whose number skips within an epoch is refused until the payer restarts, and stays pending. No rule of the payee can settle it. Take two histories: the payer starts the transfer after the restore, or the payee had credited it just before the loss, to a wallet on a home that survived. The restored channel and the request are the same in both, and the first needs a credit that the second must not get.

`a_running_payer_reaches_a_restored_payee` is expected to fail.

## Still open: a second restore of one backup

A model tester found that both restored volumes start at the same epoch. The second one's new transfers then repeat or undercut the numbers of the first, and stay pending. None is confirmed without its credit.

A restore has only the backup, so it cannot know the epochs of an earlier one, and the host owns the clock. A number from the volume's id would be unique, but the payee needs an order to refuse a replay. The payee could instead name its number in a refusal, and the payer renumber only a transfer that its current volume has started. That needs a new message and a volume id per slot, and was not built.

`a_new_transfer_is_credited_after_a_second_restore_of_one_backup` is expected to fail.
