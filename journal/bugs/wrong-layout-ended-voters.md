# An old or damaged layout made a host end its voters

Found by model testers of healing, transport and reports, on real processes.

## Symptom

A daemon restarted with a state file that was old, had a flipped bit, or belonged to an erased volume. Its voters wiped themselves, and one reboot then lost the array.

## Cause

The supervisor took any difference between the layout and an enclave for an operator's request to leave.

## Fix

A voter vacates its slot only if the layout is of its array and `abandoned_join_segment` equals its join segment. `upgrade` now sets that field, as `move` did.
Any other voter hands over to a filled successor, or stays and shows an obstacle in `status`. A new field of the layout was no option: an older host drops it, and its copy then differs from the signed one.

## Tests

`a_state_file_from_before_a_move_ends_no_voter`, `a_state_file_from_before_an_upgrade_ends_no_voter` and `a_state_file_of_an_erased_volume_ends_no_voter`.

## Cost

An older `upgrade` command names no occupancy. It times out where a member must stop before its successor starts, and this release's command continues it.
