# A joiner that waited for one repair cost the whole array

**Found by** a model tester of the core, and by the simulator in 3 of 60,000 seeds.

**How it showed.** Two machines were off, one cell was corrupt, and a third member restarted. Its joiner got every range, and waited for that sector. One more member crashed. With every host back, the array stayed `unavailable` for ever.

**Cause.** A joiner [votes only after its repairs](joiner-voted-without-a-shard.md), a repair needs 10 voters, and 9 were left. The refill check reported only a missing range, so the loss was not even reported.

**Fix.** Reporting it would have given up an array of which 10 members hold all but one sector. The joiner now votes, as a damaged member, when a repair shows that more than 3 slots were vacant, restarted or refilling at its start.
The sector has then exceeded the fault limit. Silence alone does not count, so the joiner still waits for a slow source.

**Tests.** `a_fourth_loss_beside_joiners_that_wait_for_a_repair_costs_only_that_sector` and `a_joiner_omits_no_repair_for_members_that_only_lack_a_session`. The tester's case now ends with a degraded array that serves.

**Cost.** None measured. The member counts as down in every margin until the sector is repaired or proven lost.
