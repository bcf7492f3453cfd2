# A replaced member of a retired release never exited

Found by a model tester of upgrades, on real processes.

## Symptom

A member that was paused or cut off during an upgrade kept its shards and its slot's port for good.

## Cause

Its peers refuse the handshake of a retired release, so no record can reach it.

## Fix

Heartbeats carry each enclave's `min_release`. A record lists no member below its `min_release`, so the host kills such an enclave once more than half of the array's slots report the value.
Each host counts only for its own addresses in the layout. The enclave's own refused handshakes were no option, because a refusal is not authenticated.

## Tests

`a_replaced_member_of_a_retired_release_is_killed` and `only_a_majority_of_the_slots_hosts_can_report_a_retired_release`.
