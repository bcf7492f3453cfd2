# `migrate` discarded the cached sectors of a lost home

Found by a model tester of migration. After a home's loss a signer still read all 200 sectors from their cache lines, but `migrate` listed that home's 100 as unreadable, and continued only once they were given up.

The plan listed every sector of a missing home from the probe alone. That was right until lines became readable without their home. Now only the copy decides, by reading each sector.

Cost: the list comes after the signer is fenced and the rest is copied, as for a corrupt sector. The test is `only_the_unreadable_sectors_of_a_lost_home_are_given_up`.

`the_sectors_of_a_lost_home_are_listed_and_given_up_only_on_request` required 300 lost sectors, and after this fix accepted any number from 21 to 300. It now chooses which sectors have a line, and requires exactly the home's others.
