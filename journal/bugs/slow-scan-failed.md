# A scan failed although its client read steadily

Found by a model tester. A Python scan that took 100 ms per sector failed with "the client read nothing for 60s".

**Cause.** The server sees only the flow-control window, which a client reopens in steps of several responses. No timeout can tell a slow client from one that has stopped.

**Fix.** No timer ends a scan. One that has waited 60 s for its client loses its slot only to a new scan that finds both taken, so an abandoned scan still blocks nobody for longer.

**Cost.** An abandoned scan whose call stays open keeps its old values, up to `max_snapshot_sectors`.

**Test.** `only_a_new_scan_without_a_slot_ends_a_blocked_one`.
