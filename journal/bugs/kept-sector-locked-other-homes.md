# An update that kept a sector of an unavailable home locked its other sectors

A model tester found it by reading. An `update_many` waits for the commit of each sector that it keeps. If that sector's home became unavailable, the update held its other locks until its timeout.

The rule that fails such a call counted only the written sectors. It now counts every locked one.

Test: `an_update_that_keeps_a_sector_of_an_unavailable_home_unlocks_its_other_sectors`.
