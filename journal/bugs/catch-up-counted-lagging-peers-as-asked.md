# A catch-up counted lagging peers as asked

**Open.** The simulator found it in seed 27070497585. It was traced after the protocol's last change, and no fix was tried.

**How it showed.** A read with a timeout of 500 ms was refused without faults, while exactly a read quorum voted.

**Cause.** It needed a lagging member. Two peers had answered that one's pipelined requests while they lagged too. Such a reply is dropped, but its peer counts as asked and answered, so only a timeout repeats the request. By the timers' values, the first retry asked only a dead member, and the second was due 2 ms after the read had expired.

The default timeout of 5 s would probably have sufficed. No answer is wrong.

**Test.** `a_read_succeeds_although_a_catch_up_has_asked_lagging_peers` is expected to fail. It runs the seed, so it depends on the schedule.
