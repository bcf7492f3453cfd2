# An interrupted command blocked every join lease

**Found by** a model tester of hosts, on real processes, with this release's daemons and the enclaves of 0.3.0.

**How it showed.** `assign-standbys` was killed after the hosts had accepted its layout, and before it published that. `status` succeeded. A host then died, and its slots were still down 40 s later, with a grace period of 1 s: no standby got a lease. One slow acceptor keeps a command in that phase for 10 s.

**Cause.** An acceptor with an accepted proposal confirmed no lease, and only the next command completes a proposal.

**Fix.** Such an acceptor counts if the proposal keeps the asking host's slots and standbys, and a majority of the proposal's own acceptors has no later layout. If any proposal was decided, one of the counted acceptors has it, and the second condition excludes a generation after it. A host whose slots or standbys the proposal changes still waits for the next command.

**Tests.** `check_healing_after_interrupted_command` in `scripts/check-upgrade`, and `an_accepted_proposal_confirms_only_the_hosts_whose_placement_it_keeps`.
