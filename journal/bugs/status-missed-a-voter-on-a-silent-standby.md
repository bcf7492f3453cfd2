# `status` counted a standby's voter as down while its daemon was stopped

**Found by** a model tester of upgrades and planned work.

**How it showed.** `CAN LOSE` fell by the number of voters on the host's standbys, although they served. A voter on its own host counts in that case.

**Cause.** Peers were asked only about slots whose layout host was silent, and the probes that judged the voter went to the layout's address.

**Fix.** Peers are also asked about the slots that may run on a silent host's standby. Their voters count if at least as many of those standbys accept every host's connections. Such a member is still shown under its layout host, because no report locates it.

**Test.** `a_voter_on_a_standby_counts_while_its_daemon_is_stopped`.
