# Cut-off hosts reported a healed array as lost

A model tester of healing cut off two hosts, let their 4 slots heal, and killed their old enclaves. Both hosts exported `ramvault_array_lost 1` while the array had 13 voters. The runbook for that alert ends in `down`.

The restarted enclaves knew only the genesis record, whose members their hosts had seen exit. `status` counted 4 blank slots, although the silent hosts could run anything.

Unless 4 voters show that the record is current, the count now subtracts the members that each silent host could have gained, up to the 3 that one host may hold.
Counting only the layout's standbys was rejected: a cut-off host also misses a `move`.

The cost: a lost array with fewer than 4 voters can stay `unavailable` until its silent hosts answer.

`blank_enclaves_are_no_loss_while_silent_hosts_may_have_healed_their_slots` fails without the fix.
