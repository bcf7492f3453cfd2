# An array acknowledged and confirmed writes after its fourth loss

The documents listed this for the cache array, and a model reviewer proposed half of the fix. A schedule then showed three cases: a direct write after the cache array's loss, and a write to a lost home or cache array that has spares.

## Cause

A confirmation took 4 voters, and a commit with spares 8. A read needs 10. The writer stopped only when a timeout told it that the others were gone.

## Fix

A confirmation needs the echoes of 10 voters. A committed write is `Acknowledged` only once 10 voters have echoed a stamp that is younger than its entry, and the volume waits for that event.
The commit itself is unchanged, so no member rule is. Sending a `Confirm` with each write would have done the same with more messages.

Test: `no_write_is_acknowledged_by_an_array_after_its_fourth_loss`.

## Cost

A confirmation sends 10 messages instead of 4, and waits for the tenth answer. So does a write to an array with spares, with no more messages. The latency was not measured.
