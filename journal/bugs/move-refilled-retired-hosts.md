# Later commands refilled a host that `move` had emptied

**Found by** a model tester, on real processes, with no fault.

**How it showed.** Six `move --from` commands each printed that the host holds none, and each moved a slot to the host that the previous one had emptied. Stopping the six then lost 1,072 of 2,000 acknowledged sectors. `rebalance`, a drain in three zones and `create --hosts-from` refilled such hosts too.

**Cause.** The retirement was an argument of one call. The next command saw an empty host, which placement prefers.

**Fix.** The layout lists the [retired hosts](../retired-hosts.md), and no generation gives one a member or a standby.

**Cost.** A host that was emptied for maintenance needs `readmit-host` or `move --to`. Commands of 0.4.0 cannot change a layout with retired hosts. A retired host is not available to `recover` either, whose error names it.

**Tests.** `rebalance/retired_hosts.rs`, `layout/retired_hosts.rs`, `a_host_gives_no_vote_to_a_command_that_would_forget_the_retired_hosts` and `a_layout_that_release_0_3_0_has_stored_gets_its_later_fields_back`.
