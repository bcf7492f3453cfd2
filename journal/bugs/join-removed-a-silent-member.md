# A blank enclave removed a member that was only silent

Found by model testers of freshness and healing, on real processes.

## Symptom

Up to three members paused for seconds, and wiped themselves when they resumed. One restart during the refill lost the array.

## Cause

A `Join` removes any member that misses one probe. Two paths sent one for a live member:

- In an array without standbys, every new enclave did, also on a cloned or a replacement machine.
- A host that saw fewer than 10 voters recorded an awaited member as dead, so that its enclave would report the loss. An adopted enclave without a status counted as no member.

## Fix

Every enclave gets the keys that its host saw exit, and is a candidate for any other member. The keys are not stored, because a cloned disk would declare live members dead.
A suspected loss now only changes what the candidate reports (`SetMissingMember`), and each round of heartbeats can withdraw it. That also covers a candidate that has begun to fill, so a fourth loss after a reboot is reported.
The tester's case for that was rerun with fewer cache lines, because the signer now serves every sector that has a line.

With 3 dead members and one corrupt cell, no candidate can finish: a silent slot prevents the proof that the sector is lost. Swapping after a timeout would destroy that sector if the members are only cut off.
So the operator decides, with `declare-dead`. It names each occupancy, and refuses while any enclave has a session with the member.
The first version only restarted the candidates. A tester's case with a corrupt provisional cell then still hung: the level had stalled, and the candidates had promised their swaps, so they could not exit.
Such a candidate now sends the `Join` itself after 5 s (`a_candidate_whose_swap_is_not_decided_joins_once_its_incumbent_is_declared_dead`). That case was rerun with `declare-dead` added as its last step.

## Tests

`a_move_of_a_silent_host_removes_no_member_before_its_successor_has_filled`, `a_standby_that_sees_too_few_voters_removes_no_paused_member`, `a_fourth_loss_while_a_rebooted_host_fills_is_reported`,
`declare_dead_refills_slots_whose_candidates_cannot_decode_a_sector` and `a_planned_enclave_joins_without_an_observed_exit_only_beside_a_member_of_version_1`.

## Cost, and what remains

After a reboot, `stable` and `wait_erased` wait for the whole prefill, and with a reduced spare limit so can writes. [No host can prove a reboot](reboot-paused-writes.md).

A member of 0.1.0 serves no candidate, so at first every enclave beside one joined without an observed exit. Now only the enclave of a `move` or `upgrade` does, for the occupancy whose margin the command has checked.
After a reboot during the upgrade from 0.1.0, the slots so need `declare-dead`. The test is `a_silent_member_outlasts_a_blank_enclave_beside_a_member_of_version_1`. It now drops `Prefill`, as version 1 does.

`three_rebooted_slots_refill_despite_a_corrupt_cell`, which has no operator, is expected to fail, and no safe rule passes it. Take a second history in which the three members are cut off, and the enclaves run on clones of their machines.
Every running node gets the same messages in both. In the second, only one slot is down and the sector has 12 shards, so it must survive; but the three swaps leave it 9.
Letting a candidate with every range swap despite its pending sector was tried. It passes that test, and fails the second history, `a_corrupt_cell_and_candidates_for_three_cut_off_members_cost_no_sector`, at the first swap.
Swapping only two would keep 10, and then a single crash loses a sector that had only two faults.
One design would be safe: swap with the sector still pending, and let each replaced member keep its shards of that sector until it has passed them on. It was examined and not built.
A member of any released version wipes itself on that record, so it would need all members upgraded. It also needs a new record format, fetches from unlisted members, hosts that let such a member run, and an exception to erasure. And in the first history the sector would stay pending for ever, so the array would still have no margin for planned work.
The same two histories apply to one reboot beside a sector that is corrupt on three other slots, unless a member has proven the loss before.
Before this fix, an array without standbys ended that stall by itself.
A hostile host can lie about an exit. That reaches only a member that is silent.
