# A waiting candidate joined on a retired host

**Found by** a model tester of hosts, on real processes. The [previous fix](silent-hosts-used-dropped-standbys.md) left it open.

**How it showed.** A candidate waited on a standby whose daemon had stopped. `move --dead` dropped that standby, and another member took its room. When the slot's member died, the candidate joined as the domain's fourth voter, and the domain's reboot lost the array.
A successor that waited on a slot's former host did the same.

**Cause.** The host checked the layout only when it started a candidate, which can wait for any time. Voters do not know the layout.

**Fix.** A standby, and a successor that has heard its incumbent, need a lease from their host. Without one they send no `Join`, and report that they still fill, so no voter lists them.
A lease lasts 8 s by the enclave's clock, from a status that the host read before it checked the layout. So a paused host or a delayed request extends nothing.

| candidate | gets a lease |
|---|---|
| On a standby | Once it has filled or can join without that, and hosts with most of the array's slots have confirmed a layout that lists the standby |
| On the slot's own host | While that host's layout gives it the slot |

No message of the array changes. `Supervise` says whether the host grants leases, so a new enclave under an older daemon needs none.

**Rejected.** An exit of a refused candidate would not cover one that is cut off.

**Cost.** A standby joins one check of the layout later, also after a crash, and not while its daemon is stopped or most hosts are silent. A successor does not join once its daemon has been stopped for 8 s.

**Left open by the leases.**

- A retired host that restarts and reaches no other daemon still has the slot in its layout. It renews the leases of its own slots without confirmation, so if the slot's member is silent then or later, the new enclave replaces it (`a_retired_host_that_reaches_no_daemon_does_not_refill_its_former_slot`).
  The host cannot tell that from an ordinary reboot. A lease there would keep every rebooted host's slots down while the other daemons are stopped, which risks the array too.
- An enclave or a daemon of an earlier release has no leases.

**Tests.** `a_candidate_on_a_host_that_was_moved_as_dead_does_not_join`, `a_candidate_does_not_join_while_its_daemon_cannot_confirm_the_layout`, `a_successor_on_a_host_that_was_moved_as_dead_does_not_join`, and `join_lease.rs` of the enclave.

**Second fix.** The [arrays now enforce the limit](../failure-domains.md), which covers the retired host too. The leases and their tests are deleted; `planned_work/domain_limit.rs` has these cases.
