# The cancellation of a standby reached a voter

Found by a model tester of healing, on real processes.

## Symptom

A slot became vacant with no failure of its member, and one reboot during the refill lost the array. There were two triggers:

- A partition ended while a standby's swap was being decided. The old and the new member both wiped themselves.
- A daemon restarted while its voter on a standby was paused. The voter left when it resumed.

## Cause

The host cancelled an enclave with `Leave` and margin 2, by a status that was old or missing. A voter obeys that request, and no attainable margin covers a domain of 3.
The same request, with margin 0, went to a returning slot's enclave that had last reported a refill, and with margin 2 to an enclave that was adopted after the layout had been applied. These two were found by reading.

## Fix

`supervisor/leave_rule.rs` creates every request to leave, and each is safe whatever the enclave's role is when it arrives. A cancellation has a margin that no array has, so only a non-voter obeys it.
An enclave that may vote gets `HandOver`, unless a command has named its occupancy. An adopted enclave without a status counts as a voter in heartbeats.

## Tests

`a_voter_that_is_adopted_on_a_standby_while_paused_ends_only_by_a_swap`.
`a_cancellation_during_a_swap_leaves_the_slot_a_voter` is the first trigger as a schedule, without a daemon. With margin 2, it ends both enclaves.
`a_member_whose_standby_was_removed_votes_until_a_successor_has_filled` replaces `a_member_whose_standby_was_removed_leaves_for_another`, which required a voter to vacate its slot.

## Cost

A voter whose standby a layout drops stays on that host until the slot's own host has a successor. `status` lists it.
