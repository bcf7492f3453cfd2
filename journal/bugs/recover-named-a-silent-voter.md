# `recover` asked to power off a machine with a remaining voter

**Found by** a model tester, on real processes.

**How it showed.** Six machines had rebooted, and only the daemon of a seventh was down. `recover` counted that machine's voter among its 7, and told the operator to make sure that the machine was off. Its reboot lost the volume.

**Cause.** The list spared only the hosts that reported a voter themselves. A silent host with a standby may run any missing member, so it was listed.

**Fix.** The list also spares each silent host that may run a member which answers its peers, in any volume, and the plan says to leave those running. The prompt now states a condition, instead of asking for an action.

**A gap in that fix,** which a model tester found by reading: a silent host with a voter and a paused member was then in no condition, so the operator could give up a live member unawares. The plan now names such hosts in a condition of their own. It does not refuse, because a dead host may be among them, which would block the recovery for good.

**Tests.** `recover_does_not_ask_to_stop_a_silent_host_that_runs_a_voter` and `recover_names_a_silent_host_that_runs_a_voter_and_a_paused_member`.
