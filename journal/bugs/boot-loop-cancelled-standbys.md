# A machine in a boot loop cancelled every standby

Found by a model tester of healing, on real processes.

## Symptom

Each boot cancelled standbys that were half full, and the slots had no voter.

## Cause

An empty candidate on the slot's own host took precedence over a standby.

## Fix

The standby continues until the slot has a member.

## Tests

`a_filling_standby_continues_until_the_slots_own_host_has_a_member`.

## Cost

After a reboot that outlasts the grace period, a slot may fill twice: on the standby, and again for its return.
