# A partial restore made the example signer panic

**Found by** a model, while it read the code for [restored channels](restored-channel-reused-a-sequence-number.md).

**Cause.** A restore of one lost home can roll back a channel without its payer's wallet, or the reverse. A repeat of the pending payment, or the payee's reply, then reached an `expect` for the other half.

**Fix.** Both are errors that name the restore, and change no sector.

**Test.** `a_transfer_that_a_restore_has_removed_from_only_its_channel_or_its_wallet_is_an_error`.
