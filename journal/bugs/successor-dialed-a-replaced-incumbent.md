# A successor kept dialing a replaced incumbent

Found by a model tester of upgrades, on real processes.

## Symptom

Slots never returned from their standbys to a host that had missed an upgrade.

## Cause

The host started each successor beside the replaced member, and that local address always overrode the hint to the standby.

## Fix

A hint wins if it names another address than the slot's own. The successor also takes the slot's port as soon as that is free. Without that, the probe before a return failed for good.

## Tests

`the_successor_of_a_replaced_member_copies_from_the_standby`.
