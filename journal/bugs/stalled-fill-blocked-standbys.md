# A fill without progress blocked its slot's standbys

**Found by** a model tester of healing, on real processes.

**How it showed.** A slot stayed down beside free standbys while its enclave had its sessions but filled no further, or while its host rebooted within each grace period.
`status` also blamed the OOM killer for enclaves that had exited by themselves.

**Cause.** Every heartbeat with the stage `Filling` restarted the slot's grace period. Every loop of early exits had the same text.

**Fix.** Heartbeats carry the count of filled ranges. A fill that has not advanced for a grace period counts as down, unless it waits for its start or for the repair budget. After a restart it must exceed its earlier count by a quarter.
Only the slot's own host and its first filling standby are marked, because a cause in the array would otherwise occupy every standby. The text of an exit loop follows the last exit status.

**Cost.** A slot can have three fills at once. A host of an earlier release reports no progress, and is never marked.

**Tests.** `a_fill_gets_a_standby_only_if_it_neither_advances_nor_waits_for_its_budget`, `a_stalled_fill_on_a_standby_gets_exactly_one_more_standby`, `a_host_that_reboots_within_each_grace_period_gets_a_standby` and `only_a_kill_is_blamed_on_the_oom_killer`. None uses real processes.
