# A voter without its slot's port counted as healthy

**Found by** a model tester of planned work.

**How it showed.** A paused incumbent kept the port after its successor had replaced it. `status` showed `CAN LOSE 3`, and calls failed when a host with 3 members died.

**Cause.** The successor dialed its peers and so had sessions, and the hosts' probes connected to the incumbent's listener.

**Fix.** A successor whose attempts to listen have failed for about 60 ms reports that, and then counts as down in `status`, `check-restart` and the metrics. Its peers still count it for a margin, because it holds its shards.

**Test.** `a_successor_counts_as_down_until_it_has_the_port_of_its_slot`.
