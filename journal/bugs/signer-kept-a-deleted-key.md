# The example signer kept a deleted key in its memory

Found by a model tester of the connectors. After `erased`, the seed was still on a stack of the signer, in one case after 300 further payments.

## Cause

The seed was an inline array, so decoding or moving a wallet left a copy. Deriving the key pair puts it on the stack too.

## Fix

The seed is in a box that is filled in place, so the volume's thread never has it on its stack. The main thread calls `zeroize_stack` after each request.

Cost: 256 KiB of zeroing per request.

## Test

`a_deleted_key_leaves_no_copy_in_the_signers_memory` searches the writable memory of the process.

The tester's script deletes a wallet without acknowledging its transfer's result. That [now gets `retry`](unknown-outcome-dropped-a-transfers-result.md), as documented, so the script times out in its setup.
A copy of it first repeats the payment, checks the signature's presence and sends `acknowledge`. Its search and its verdict are unchanged, and it finds no copy of either key.
