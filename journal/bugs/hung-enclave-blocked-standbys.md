# A hung enclave that was no member blocked every standby of its slot

**Found by** a model tester of the healing fixes.

**How it showed.** On a host without memory for a successor, a hung candidate or a hung replaced member kept its slot down although standbys were free.

**Cause.** Heartbeats repeated the enclave's last stage, so the slot counted as working.

**Fix.** A heartbeat also carries the slot's stage without its unresponsive enclaves, and healing goes by that. The first stage is unchanged, because the report of a loss and hosts of the previous release must not take a paused voter for a missing one.

**Cost.** A paused member of an idle array now also starts a standby, after three grace periods and 10 s.

**Tests.** `a_standby_takes_the_slot_of_a_paused_candidate_without_a_successor`, `a_paused_member_that_was_replaced_does_not_block_the_next_standby`.
