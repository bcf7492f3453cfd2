# A voter without its slot's port counted as healthy

**Found by** a model tester of planned work.

**How it showed.** A paused incumbent kept the port after its successor had replaced it. `status` showed `CAN LOSE 3`, and calls failed when a host with 3 members died.

**Cause.** The successor dialed its peers and so had sessions, and the hosts' probes connected to the incumbent's listener.

**Fix.** A voter that does not listen at its slot's address reports that, and counts as down in `status`, `check-restart` and the metrics. Its peers still count it for a margin, because it holds its shards.
The first fix waited for 60 ms of failed attempts, during which `status` was still healthy.

**Cost.** `status` can show the milliseconds between an ordinary swap and the takeover of the port.

**Tests.** `a_successor_counts_as_down_until_it_has_the_port_of_its_slot`, `a_voter_reports_at_once_that_it_lacks_the_port_of_its_slot`.
