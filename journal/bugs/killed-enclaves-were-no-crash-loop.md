# A slot whose enclaves kept being killed was never healed

Found by a model tester of healing, on real processes.

## Symptom

After over 100 exits by SIGKILL, there was no standby and no cause in `status`.

## Cause

A kill, or an exit after 2 s, reset the crash count.

## Fix

A second count covers every exit of an enclave that was not yet a voter with 2 s of uptime. Above 8, the slot shows a cause and counts as down.
With standbys, its enclaves are then candidates, because each `Join` would make a filling standby start over.

## Tests

`a_slot_whose_enclaves_keep_being_killed_shows_the_cause`.
