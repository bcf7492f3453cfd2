# The record of a swap could die with the members that knew it

A sweep failed with "waited 31.26 s without faults until the signers' operations finish", in a 4 + 2 array. The code had not been released.

## Schedule

1. A proposer decides the record that swaps in a candidate, and dies together with another member before its `Record` messages arrive.
2. The incumbent is gone too. The old segment has 3 of its 6 voters, all sealed, and needs 4 to decide the record again.
3. The candidate is alive and complete, and never learns that it is listed.

## Cause

In that seed the incumbent had crashed, so the old segment had lost three members and only the oracle was wrong: it counted the slot as up from the decision on.
But the schedule does not need that crash. An incumbent that is itself the proposer wiped itself as soon as it had sent the record. With the messages lost and
`loss_tolerance` real crashes, the array would be sealed for good, although no more than its tolerance had failed.

## Fix

The oracle counts the slot as down while its incumbent has crashed and its candidate lacks the record. A swapped-out voter ignores the record until a confirm quorum has sent it,
and sends it to all members meanwhile. `an_incumbent_stays_until_the_record_that_replaces_it_would_survive_three_crashes` keeps the schedule.

The first version waited after every replacement. A member that can receive but not send then no longer exited after a `Join`, which a scripted schedule requires,
and that slot counts as down anyway. So the record names its swapped slot.
