# A dropped address hint was never sent again

Found by a model tester of the network path. A busy signer missed the hints for a healed slot, and had 12 of 13 sessions 45 s later.

## Cause

Members send hints for a new session and in answer to a probe, and a link with traffic sends no probe.

## Fix

A message for a key with neither a session nor a hint makes the endpoint probe one member, at most once a second per slot, and each in turn.

## Test

`a_busy_client_asks_again_for_an_address_hint_that_was_dropped`. Its first version passed without the fix, because it did not wait until the hint itself had been dropped.
