# `recover` destroyed a home whose hosts had returned

Found by a model tester, with real processes, before any release had `recover`. Fixed.

1. Two hosts are silent, and their four members of a home are paused. `recover` makes its plan and asks for confirmation.
2. The hosts return and report those processes. A new `recover` would refuse.
3. The operator confirms. The seal removes the members, and the home's sectors read as `Corrupt`.

Only the plan checked that no host runs a named member. Each round of orders now repeats that check for the occupancies that the record still lists.
A failed check withholds the order and does not end the command, because a joiner that has not yet answered its host fails it too.

Test: `a_confirmed_plan_does_not_give_up_members_whose_hosts_have_returned`.
