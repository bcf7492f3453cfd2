# A host that was cut off from all others raised no alert

**Found by** a model tester of operations, on real processes.

**How it showed.** Prometheus still reached the host, but no other host did. `RamvaultMembersIsolated` never fired, and after healing no alert did.

**Cause.** Only a member's own host exports `member_isolated`. Without the others' reports, its members were the largest connected set that it saw.

**Fix.** A voter that has no session with half of its array counts as isolated, as it already counted as down in `member_voter`.

**Test.** `a_host_that_reaches_no_other_host_reports_its_members_as_isolated`. It and the tests in `monitoring.rs` evaluate each rule on real scrapes, except `RamvaultHostDown`, whose `up` is Prometheus's own metric.
