# A replaced member kept its slot's address for good

Found by the simulator's progress check, in 2 of 200,000 seeds.

1. Member A is cut off, and a clone B joins in its place. No signer runs.
2. B dies. A is reachable again, at the slot's address.
3. A has nothing unsettled, so it sends nothing and never learns that it was replaced. Its peers address only B's key.
4. A's process runs and reports itself as a voter, so no supervisor restarts it. The slot stays down.

Only a writer sent anything to the address of a silent slot. Now the status exchange and the scrub send the record there too.
`a_replaced_member_exits_although_its_successor_died_and_no_signer_runs` is the schedule.
