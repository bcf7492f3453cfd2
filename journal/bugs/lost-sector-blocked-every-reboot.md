# After one lost sector, no rebooted slot healed

**Found by** a model tester of healing, on real processes.

**How it showed.** One sector was corrupt on slots 0 to 3. The machine of slot 0 rebooted, and its candidate stayed blank. So did that of each later reboot, and the fourth lost the array with all its intact sectors.

**Cause.** The candidate had to prove the loss anew. It found 9 shards and a silent slot, which counts as a tenth, although that member had given the sector up. Each stuck slot kept the sum at 10.

**Fix.** A member marks each sector that it has proven lost in its answers. That proof was made while the silent slots answered, and a loss is permanent, so one such answer stands for them.
It cannot be about an older write: the member answers only once it has applied the request's position, and a write of the sector ends the mark.

Swapping a candidate in with a pending sector was rejected, because that can remove the shard that the sector needs.

**Not covered.** Enclaves of earlier releases mark nothing, so the slot needs `declare-dead` if only they have given the sector up.
So it does if the reboot comes before any member has proven the loss: the silent slot [may then have the tenth shard](join-removed-a-silent-member.md).

**Tests.** `reboots_heal_one_at_a_time_beside_a_lost_sector` and `a_candidate_adopts_no_proof_of_loss_for_an_overwritten_sector`.
