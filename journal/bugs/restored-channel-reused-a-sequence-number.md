# After a restore, the example signed a transfer that was never credited

Found by a model tester. One transfer followed the last backup of the payer's volume, which was then restored and accepted. Another wallet sent 500: the payer got a signature and lost the amount, and the payee got nothing.

**Cause.** The restored channel used the slot's sequence number again. The payee's end remembered only the number and its decision, so it took the new transfer for a repeat, and confirmed it.

**Fix.** The payee's end also stores the transfer, and refuses another one with that number. The payment stays pending and unsigned. A refund would not be safe, because the payee's volume may be the one that has forgotten a credit.

**Cost.** Up to 1.3 KB of the channel's sector. The new field is last, so an existing channel reads it from its padding as unknown; that slot is unprotected until its next transfer.

**Test.** `a_transfer_from_a_restored_channel_does_not_pass_for_an_earlier_one`.

## Slots that release 0.4.0 decided

**Cause.** The payee took an unknown transfer for a match, so the bug remained for each slot's first transfer after the upgrade.

| option | verdict |
|---|---|
| The payee refuses a repeat that it cannot match | Every transfer whose reply was lost just before the upgrade would stay pending, although it is credited |
| The payer marks its new requests | A payee of 0.4.0 could not parse them |
| The payee answers with `UnmatchedReply`, and the payer accepts that only for a transfer that 0.4.0 has started | Chosen |

**Cost.** 32 bytes of the channel. A transfer stays pending if a new payer starts it, a payee of 0.4.0 decides it, and the reply is lost until that payee is upgraded. A payer that still runs 0.4.0 after its restore keeps the bug.

**Test.** `a_decision_of_release_4_settles_only_a_transfer_that_that_release_has_started`.

## Still open: the transfer stays pending

The payer could give a refused transfer the payee's next number. But a backup can also hold a pending transfer that the payee has credited since, and whose slot has moved on. The payee keeps only each slot's last transfer, so it refuses both alike, and the second would be credited twice. Telling them apart needs a step at the restore that marks the channel and judges its pending transfers, and the restored balances need the same reconciliation.

**A fix that was built and undone.** A new transfer's number started at its signer's epoch times 2^32, and the payee accepted the first number of a later epoch. New transfers of a restored payer then settled, on real processes too. It failed in two ways:

- A model reviewer found a double credit. A payment is credited, the payer is restored to before it, and the client repeats it. The old number made the payee repeat or refuse its decision, but the new one passed.
- A model tester found that two restores of one backup start at the same epoch, so the second one's transfers still stayed pending.

The first holds for any rule that settles new transfers by itself. A restored payer cannot tell a new payment from a repeat, and neither can a payee that keeps only each slot's last transfer.

`a_new_transfer_settles_after_a_restore_of_its_channel` is expected to fail.
