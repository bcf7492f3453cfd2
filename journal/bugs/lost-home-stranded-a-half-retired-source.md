# A lost home of the source made every sector unreadable

Found by a model tester of the signer. A source without a cache array lost a home that `migrate_to` had copied. The migration retired the other homes and failed on that one. Then neither volume served, and no command could continue: 0 of 30 sectors were readable.

## Cause

Only the target's homes were checked before the retirement. And a source without a cache array could be migrated only with every home, also once the others had retired.

## Fix

- Both kinds of migration read every home of such a source before they retire it. After a loss, the other homes keep serving.
- No check closes the window, so a source that has begun to retire now continues without a home. Every sector of that home must be given up with `--discard-sectors`, although the target has a copy: the host may have faked the loss, and let a signer write there since.
- A migration ignores the refusals of a home that its probe did not reach. The survivors of a lost, retired home had ended every attach, also with a cache array.

Cost: one more read per home without a cache array. A home that is given up is never retired, so a host that faked its loss, and fakes that of the others, can show it to a signer with the old credential.

The tests are `a_source_without_a_cache_array_that_loses_a_copied_home_is_not_retired` and `a_source_that_loses_a_home_in_its_retirement_migrates_the_others`.

The schedules' oracle requires that every home of a source without a cache array is retired before the target activates. The second test exempts its lost home, which can never retire, and requires that the target returns no data for that home's sectors. No other test has the exemption.
That is the promise's new exception. Keeping the old rule loses every sector of the intact homes. `a_home_that_is_hidden_from_the_retirement_keeps_the_target_inactive` is unchanged, and fails if a missing home may keep its sectors.

## The only retired home

A model tester of this fix lost home 0 when no other home had retired. The probe takes a lifecycle only from a quorum, so it saw no retirement, and `migrate` offered no list.
An attach believes a single member, because a retirement is final, and retires the other homes. `migrate` now makes that attach when `status` shows a partly retired source. A program that calls `migrate_volume` must try an attach itself.
The test is `a_source_that_loses_its_only_retired_home_lists_that_homes_sectors`.
