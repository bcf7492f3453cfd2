# A half-done upgrade blocked the runbook for a lost home

**Found by** a model tester.

**How it showed.** A home lost 7 members during an upgrade. `create --hosts-from` demanded that the upgrade finish first, and neither it nor its revert can finish beside a lost array.

**Fix.** The rule that all members have one build leaves out a lost array and those in its enclaves. The new volume joins only enclaves of its own build.
If no other array is left, it takes the oldest build, because the newer one may have caused the loss. `--enclave` chooses the other.

A second model tester found that dead machines leave the array only `unavailable`, so the runbook stayed blocked, now also after a finished `upgrade --keep-min-release`. Silence proves no loss, but the target of a migration or restore shows the operator's intent. Beside an unavailable array, such a volume therefore needs neither one build nor a finished upgrade. It can end the revert.

**Tests.** `a_volume_can_be_added_beside_a_home_that_was_lost_during_an_upgrade` and `a_volume_can_replace_one_whose_machines_died_during_an_upgrade`.
