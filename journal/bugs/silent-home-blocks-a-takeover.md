# A home that answers nobody blocks a second signer (open)

This was a documented limit. A model tester of the library showed it on real processes: with all 13 members of a home paused and a signer connected, every other attach fails as `Unavailable`.

## Cause

A standby must not fence a signer that reaches more arrays than it does. It gets the same messages whether the home is silent for everybody or only for the standby,
so no rule in the standby alone can pass both this case and `a_standby_that_misses_a_home_does_not_fence_a_connected_signer`.

A fix needs the owner to test every home on request, and the cache array's members to relay its answer. That was not built, and it would not help when the owner hangs. Stop the old signer instead.

`a_home_that_answers_no_signer_does_not_hold_a_standby_back` is expected to fail.
