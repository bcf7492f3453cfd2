# After a restore, the example signed a transfer that was never credited

Found by a model tester. One transfer followed the last backup of the payer's volume, which was then restored and accepted. Another wallet sent 500: the payer got a signature and lost the amount, and the payee got nothing.

**Cause.** The restored channel used the slot's sequence number again. The payee's end remembered only the number and its decision, so it took the new transfer for a repeat, and confirmed it.

**Fix.** The payee's end also stores the transfer, and refuses another one with that number. The payment stays pending and unsigned. A refund would not be safe, because the payee's volume may be the one that has forgotten a credit.

**Cost.** Up to 1.3 KB of the channel's sector. The new field is last, so an existing channel reads it from its padding as unknown; that slot is unprotected until its next transfer.

**Test.** `a_transfer_from_a_restored_channel_does_not_pass_for_an_earlier_one`.
