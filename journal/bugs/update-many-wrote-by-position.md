# `update_many` wrote to the wrong sector

A model tester of the library sorted the function's slice by balance, and wrote to the element that held the larger one. The call succeeded, and the other wallet was overwritten. It needed no fault.

The decisions were matched to the sectors by their position after the function had run. Each `SectorUpdate` now carries its index.

Test: `a_function_that_reorders_its_sectors_changes_those_that_it_has_seen`.

A model's review of that fix found that a function can also exchange an element with the function of another volume's call, through a crate that moves a value out of a mutable reference. Two elements could then have one index.
Each now carries its call's id too, and a foreign element counts as a panic of the function, which writes nothing (`a_function_that_takes_a_sector_of_another_call_writes_nothing_and_panics`).
No other call lends out a mutable value: `update` gets a shared reference, and `write_batch` copies each sector's index with its data.
