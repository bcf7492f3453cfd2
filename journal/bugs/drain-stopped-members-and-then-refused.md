# A drain stopped its members and then refused

**Found by** a model tester of the fixes to planned work.

**How it showed.** With a silent host that had a standby, `restart-host --drain` of another host ended its member, failed for a lack of margin, and cost a refill. The bug came with counting a slot wherever it may vote.

**Cause.** No host reports a member that has left, so the next plan counted its slot both as absent and in the silent host's failure domain.

**Fix.** The drain does not count one of its slots on a silent host while the record lists no member for it, or the member that it saw on the drained host. Dropping those entries unconditionally would lower the margin for a slot that does vote on a silent standby.

**Test.** `a_drain_does_not_count_its_stopped_members_on_a_silent_host`.
