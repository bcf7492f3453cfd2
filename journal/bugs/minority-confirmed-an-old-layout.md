# A minority of hosts confirmed an old layout

**Found by** a model's review of a tester's lead that `confirm_layout` succeeds if it asks no host.

That case is harmless: a new activation needs heartbeats for most slots, and a resumed one needs confirmations from their hosts.

**How it showed.** Five hosts had an old layout. They got the heartbeats of four others, but not the larger replies with the new layout. One started an enclave on its dropped standby, where it could become a domain's fourth voter.

**Cause.** A new activation needed confirmations from only half of the peers that had sent a heartbeat, so missing replies permitted it.

**Fix.** It needs them from hosts with most of the array's slots, like a resumed one. The host logs each round in which it waits.

**Cost.** No standby starts while most hosts answer heartbeats but not the request for their layout.
With 15% packet loss on the control port and a grace period of 3 s, a model tester measured 13.5 to 34.1 s for healing, against 6.9 to 13.3 s before (5 runs each). Every run healed.

**Test.** `a_minority_that_has_missed_a_layout_starts_no_enclave_on_a_dropped_standby` failed before, on real processes.

**Superseded.** The [arrays now enforce the limit](../failure-domains.md), so this fix, its cost and its tests are deleted (`planned_work/domain_limit.rs`).
