# Nothing healed without the five controllers

**Found by** the design of the [controller](../controller.md), and by a model tester of upgrades, whose five controllers ran release 0.3.0.

**Cause.** Every daemon runs a controller, but hosts reported only to the five that the plan names.

**Fix.** After 10 s without any order, a host also reports to the next five hosts of a list that follows from the layout. It keeps all up to the first five of which one answers, so the hosts meet there whenever each began. No message changes.

**Rejected.** Moving on to the next five and dropping the earlier ones: hosts that begin at different times can stay at different controllers, none of which hears a majority. A list of all hosts: one that is cut off would dial a thousand others every 4 s.

**Cost.** Healing starts 10 s later for each five that are silent, and a backup's grace period begins with its first report. The list ends at 30 hosts, which are the first slots of each group in turn.

**Tests.** `the_slots_of_dead_hosts_get_standbys_although_all_controllers_are_among_them` and `the_hosts_report_to_backup_controllers_only_while_no_earlier_one_answers`. The simulator's oracle no longer excuses dead controllers, and passed 3,000 seeds.

That did not fix [the upgrade](upgraded-standbys-did-not-heal.md).
