# A home that answers nobody blocked a second signer (partly open)

This was a documented limit. A model tester of the library showed it on real processes: with all 13 members of a home paused and a signer connected, every other attach fails as `Unavailable`.

## Cause

A standby must not fence a signer that reaches more arrays than it does. It gets the same messages whether the home is silent for everybody or only for the standby,
so no rule in the standby alone can pass both this case and `a_standby_that_misses_a_home_does_not_fence_a_connected_signer`.

## Fix

The standby asks the owner, through the cache array's members, which homes it cannot use (`OwnerQuery`). The owner tests every home on each query, because an idle one would not notice.
A report counts for 2 s after its query, and only for that owner, so a delayed one fences no signer whose home has returned.

Tests: `a_home_that_answers_no_signer_does_not_hold_a_standby_back` and `a_delayed_report_of_a_silent_home_does_not_fence_a_signer_that_reaches_it_again`.
The first replaces a test of the same name over model arrays, which pass no message between signers. It also reads through the standby.

## Cost

Such a takeover waits until the owner has found the home unavailable, which takes some seconds. It needs protocol version 5 in both signers and a member.
An owner that hangs with open sessions sends no report. The standby cannot tell that from a delayed report of a healthy owner, so it still refuses until that process is stopped.
`a_silent_home_does_not_block_the_successor_of_a_hung_signer` is expected to fail.

## Why it stays

A read quorum of the cache array could attest that the owner answers none of them, which would rule out a delayed report. But a home that answers nobody may have had its fourth loss, and the hung signer may then have the only copy of its sectors.
Even a live owner holds back an attach that cannot use such a home. Silence cannot prove that it has no copy, so only the operator may end it.
