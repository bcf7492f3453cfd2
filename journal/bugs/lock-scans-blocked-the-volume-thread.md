# Lock scans blocked the volume's thread

A model tester of the library paused a home and submitted 12,000 overlapping updates of 64 sectors. The volume's thread was busy for 4 to 6 s, and a read of a healthy home missed its deadline of 500 ms by as much.

The [rule for silent homes](unattached-home-locked-other-homes.md) scanned all lock queues for every call that queued behind an unavailable home, and examined all sectors of an operation at each of its queue positions.
Such a call now examines only its own queues. The periodic scan computes each operation's silent homes once, so it is linear in the queue positions.
A second tester found that operations still failed newest first after an earlier burst, so each searched its whole queues. They now fail oldest first.

`a_call_that_is_queued_behind_a_recovery_fails_only_its_own_predecessors` covers the new path. No test asserts the time.
