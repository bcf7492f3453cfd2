# The simulator's adversary left dead processes at live members' addresses

`simulate --seed 900037602` failed on 8437cdd: "waited 31.26 s without faults until every spare is removed". The protocol was not at fault.

## Schedule

1. In a 4 + 2 array, clones win four slots while the processes at those addresses are dead.
2. The other two members are restarted. Each sends `Join` to every address, and reaches only the other joiner.

## Cause

The adversary repaired a slot's address only while the slot was down. A clone that votes is up.

## Fix

`route_to_listed_clones` gives a dead process's address to the listed member. With only that change, the seed passed.
`a_joiner_finds_members_that_all_joined_as_clones` keeps the schedule.
