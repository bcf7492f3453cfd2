# A relay without descriptors was never bypassed for a healed slot

Found by a model tester of the transport. After two machines died and their slots healed, the other daemons reached their descriptor limit. About 2,400 calls failed in 30 s, although every member accepted direct connections.

## Cause

Dials rotate through a slot's addresses, but failed streams were counted per slot. Each failed socket to the dead address reset the count. With three addresses, every direct dial also went to the same one.

## Fix

The count is per address.

## Tests

`a_session_bypasses_a_relay_without_streams_when_the_configured_address_is_dead`, `bypasses_the_relay_of_each_of_three_candidate_addresses`.
