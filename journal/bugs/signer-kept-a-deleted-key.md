# The example signer kept a deleted key in its memory

Found by a model tester of the connectors. After `erased`, the seed was still on a stack of the signer, in one case after 300 further payments.

## Cause

The seed was an inline array, so decoding or moving a wallet left a copy. Deriving the key pair puts it on the stack too.

## Fix

The seed is in a box that is filled in place, so the volume's thread never has it on its stack. The main thread calls `zeroize_stack` after each request.

Cost: 256 KiB of zeroing per request.

## Test

`a_deleted_key_leaves_no_copy_in_the_signers_memory` searches the writable memory of the process. The tester's script deleted a wallet without fetching its transfer's result, which now gets `retry`, so a copy of it repeats the payment first.
