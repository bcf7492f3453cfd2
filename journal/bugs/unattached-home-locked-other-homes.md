# A home that had not attached failed writes to healthy homes

A model tester of the protocol's fixes paused a home, attached, and followed each `update_many` across two homes with a write of its healthy sector. 81 of 100 writes timed out, with an error that named the cache array.

Since [calls lock at admission](discard-overtook-an-earlier-batch.md), a call that spans homes must fail once one is unavailable. That rule ignored the report of a home that had not attached, and nothing applied it at `attach_timeout`.

Such calls now fail, and are refused, on any report and at that timeout. A timeout's error also considers the homes of the lock's owner.
Cost: they no longer wait for a home that takes longer than `unreachable_timeout` to connect. Calls within that home still do.

Tests: `an_unavailable_home_locks_no_sector_of_another_home`, `a_home_that_misses_attach_timeout_locks_no_sector_of_another_home`.

## Before the report

A home is reported about 4 s after it goes silent, and the later write waited that long. Letting it pass would reorder the calls, and failing every earlier call sooner would refuse transfers during each seal.
So a call fails early only if it delays one that does not need the home, and the home has been silent for a fifth of `operation_timeout`.

Tests: `a_silent_home_locks_no_sector_of_another_home_before_it_is_reported`, `an_update_outlasts_a_silent_home_unless_it_delays_a_call_that_does_not_need_that_home`.
