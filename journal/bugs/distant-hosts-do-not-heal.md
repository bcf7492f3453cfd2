# Distant hosts did not heal

**Found by** a model tester of clients' records, on real processes.

**How it shows.** With a round trip of 260 ms or more between the hosts, no standby starts for a dead machine. `status` names the dead host, and still shows free standbys. At 150 ms the slots heal.

**Cause.** A heartbeat takes about 4 round trips, and must finish within 1 s. Each host so hears no peer, and takes itself for cut off.

**Fix.** Each host keeps a session with the [controllers](../controller.md), so a report takes one round trip, and counts for 3 s. No round waits for a dead machine.

**Test.** `a_dead_host_heals_although_each_connection_takes_over_a_second`.
