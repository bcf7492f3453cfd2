# Commands reused a retired host's capacity during an upgrade

**Found by** a model tester of hosts, on real processes ([the findings](open-join-lease-findings.md)).

**How it showed.** A host was retired, and another host of its domain got further slots. The first then retook a former slot, under its last lease or with the daemon of 0.3.0, and the domain had four voters. The lease that limited this also kept a crashed enclave down while most daemons were down, or after an interrupted command.

**Cause.** Voters of 0.3.0 check no domain, and commands took a silent host's capacity for free.

**Fix.** [A domain gains nothing](../upgrade-window.md#failure-domains) until each of its hosts has the current layout. A host then needs one confirmation per start of its daemon to replace its own members. The hosts that an older command has retired remain.

**Tests.** `check_retired_host_keeps_its_capacity` and `check_crash_while_other_daemons_are_down` in `scripts/check-upgrade`, and `a_silent_host_blocks_its_own_domain_and_an_unlisted_retired_one_blocks_all`. The first replaces two simulated tests that were expected to fail. They had no commands, and began with a layout that the commands now refuse.

**A gap in the first fix.** A model tester found that a host with one standby could still get a second, because the rule asked only whether it had any. It now compares each host's count. A count per domain would let the silent host's standby pass to its neighbor. Test: `check_frozen_domain_keeps_its_standby_count`.
