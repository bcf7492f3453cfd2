# `Conflict` named a later sector than the first that differed

A model tester of the library found this with a batch of which two sectors differed, and only the second was in memory.

`find_conflict` continued past a sector that it had to load. It now reports no conflict while an earlier sector is loading, which costs that batch one round trip.

Test: `a_conflict_names_the_first_sector_that_differs_also_if_it_must_be_loaded`.
