# Distant hosts do not heal

**Open.**

**Found by** a model tester of clients' records, on real processes.

**How it shows.** With a round trip of 260 ms or more between the hosts, no standby starts for a dead machine. `status` names the dead host, and still shows free standbys. At 150 ms the slots heal.

**Cause.** A heartbeat takes about 4 round trips, and must finish within 1 s. Each host so hears no peer, and takes itself for cut off.

**Not attempted.** Each round waits the whole timeout for a dead machine, so a longer one would delay every healing. The timeout would have to follow each peer's measured delay, also for surveys, layout checks and leases.

**Workaround.** `move --dead`.

**Test.** `a_dead_host_heals_although_each_heartbeat_takes_over_a_second`, which is expected to fail.
