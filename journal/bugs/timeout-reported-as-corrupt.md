# A read that timed out reported an intact sector as corrupt

Found by the sweep once its adversary damaged whole tables: 1 of 20,000 array seeds within the fault limit.

## Schedule

1. In a 4 + 2 array, one member is dead, one has a damaged cell, and one is still catching up.
2. A read gets a quorum of 4 answers with 3 shards, and times out before the fifth member answers.

Expected: `Unavailable`, and the value on a later read. Observed: `Corrupt`, whose remedy is to overwrite the sector.

## Cause

At the timeout, the writer took a failed decode as the reason for the wait.

## Fix

A timeout ends a read as `Corrupt` only if the silent members' shards could not complete the sector, which is the rule that repair uses.
The schedule is `a_sector_is_not_reported_as_corrupt_while_a_silent_member_can_complete_it`,
and the mutation is `corrupt-after-timeout`.
