# A crash loop was invisible once a standby had the slot

Found by a model tester of healing, on real processes.

## Symptom

`status` named no cause, and the host exported no restart count for the slot.

## Cause

Both used only the answer of the slot's member.

## Fix

A standby's status carries the own host's cause, and the restart metric covers every slot of the supervisor.

## Tests

`a_crash_loop_shows_its_cause_after_a_standby_has_taken_the_slot`.
