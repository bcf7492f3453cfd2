# Upgraded standbys did not heal beside daemons of 0.3.0

**Found by** a model tester of upgrades, on real processes.

**How it showed.** Only the hosts of a home's standbys had the new daemon. A machine died, and its slot stayed down for 95 s, also with [backup controllers](nothing-healed-without-the-five-controllers.md).

**Cause.** A daemon of 0.3.0 sends no report. A controller that hears at most half of an array's slots assumes that it is cut off, and starts nothing. The test of the first fix missed that, because its old hosts sent reports.
The list of backup controllers could also lack every upgraded host, because it has at most 30, all with slots.

**Fix.** While the layout lacks a host's key, a controller that has any session asks the hosts without one for `GetHeartbeat` once a second, which 0.3.0 answers with a report. It gives them no order for a standby, because they heal by their own rule. Each host's list of controllers ends with itself.
A slot now also returns from a new daemon's standby to an old daemon.

**Cost.** One thread per daemon, and one connection per second from each active controller to each such host, until a layout lists every key. The first version [started standbys beside live members](standbys-started-beside-live-members.md).

**Tests.** `an_upgraded_host_starts_a_standby_while_the_controllers_have_the_old_daemon`, whose old hosts now send nothing, and `check_healing_with_only_new_standby_hosts` with real daemons of 0.3.0.
