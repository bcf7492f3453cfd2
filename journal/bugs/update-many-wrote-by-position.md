# `update_many` wrote to the wrong sector

A model tester of the library sorted the function's slice by balance, and wrote to the element that held the larger one. The call succeeded, and the other wallet was overwritten. It needed no fault.

The decisions were matched to the sectors by their position after the function had run. Each `SectorUpdate` now carries its index.

Test: `a_function_that_reorders_its_sectors_changes_those_that_it_has_seen`.
