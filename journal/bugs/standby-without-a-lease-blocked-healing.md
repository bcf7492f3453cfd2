# A standby without a lease blocked the healing of its slot

**Found by** a model tester of hosts, on real processes. It was a regression of the [join leases](waiting-candidate-joined-on-a-retired-host.md).

**How it showed.** A machine died. While its standby filled, that standby's daemon lost its outgoing control connections, and still answered the others. The slot stayed down beside 5 free standbys, and no log named the lease.

**Cause.** The daemon could not confirm the layout, so it granted no lease. Its heartbeat still reported the enclave as ready, so no other standby started.

**Fix.** While the last check refused a candidate's lease, the heartbeat that peers get reports it as stalled, and the daemon logs that. The next standby starts a grace period later.
That start needs the same confirmation, so a fault of all daemons occupies no further standby. No message changes.

**Rejected.** With that stage in its own view, the host would cancel its filled candidate after one refusal if any other enclave was filling.

**Cost.** Such a slot heals after a second grace period and fill. Without another free standby it waits for the daemon's connections. `status` does not name the lease.

**Test.** `a_standby_without_a_lease_does_not_block_the_next_standby`.

**Superseded.** The [arrays now enforce the limit](../failure-domains.md). A standby that they refuse counts as down (`a_standby_in_a_full_domain_does_not_block_the_next_standby`).
