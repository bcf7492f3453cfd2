# The example signer refused requests that could still apply

A model tester of the example signer suspected it, and the tests reproduced it. `deliver` got `refused` on a half-linked volume, and credited the payee after `link` had completed. `create` and `delete` beyond the capacity got `refused`, although a larger volume would apply a delayed attempt.

## Cause

A missing channel and the capacity were treated as permanent.

## Fix

These requests get `failed`. `link` writes the lower partition's end first, so a message without a channel is still `refused` if it comes from a higher partition, or if the volume has a channel to its destination.

## Tests

`a_message_to_a_half_linked_volume_is_not_refused`, `a_request_that_a_larger_volume_would_apply_is_not_refused`.

Once refusals were recorded, the schedules no longer checked that a refused payment changes no sector. `assert_only_refusal_recorded` now compares every byte, and allows only the record.
