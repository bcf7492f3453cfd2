# `move` waited for slots that an older signer kept on their standbys

**Found by** a model tester of operations, on real processes.

**How it showed.** Under a signer of 0.2.0, `move --from` a standby's host waited until its timeout, and neither it nor `status` named a cause.

**Cause.** Without [dial tests](slots-returned-beyond-the-signers-reach.md), a slot stays on its standby while the signer is connected. The command still counted it as able to return.

**Fix.** The member's report says so. The command moves that slot like any other that cannot return, and `status` names the cause. That alone failed, because the standby's host kept the slot from its new host too. It now hands over a member that a `move` has named.

**Cost.** As for every `move` under an older signer, the signer's path to the target is not tested.

**Tests.** `a_move_includes_the_healed_slots_that_an_older_release_keeps_from_returning` and `a_move_but_no_upgrade_takes_a_slot_from_its_standby_under_an_older_signer`.
