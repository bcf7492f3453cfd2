# A standby fenced a signer that still used a partitioned home (open beside older members)

A model tester of the clients cut the links between a home's members, and those from a standby to 4 of them. The signer reached all 13, and kept serving. The standby fenced it, and could not serve that home.

## Cause

The check before an attach excused a home whose members lack a quorum among themselves, because no signer can attach it. But an attached owner needs no links between the members.

## Fix

A member that a standby asks about its peers also asks the owner, which answers `OwnerHasQuorum` once 10 voters have echoed a new stamp. The member then does not report a missing quorum. Both must have protocol version 3.
Excusing the home only if the owner has no session was rejected: it would also block a takeover while 4 members are paused.

Test: `a_standby_that_misses_a_partitioned_home_does_not_fence_a_signer_that_uses_it`.

## A standby that reaches the members

It passed its check, and could attach that home only once the links returned. Before a takeover from a connected signer, one member of each home must now report that a read quorum has just answered it.
Cost: such a takeover or probe takes one more retry, and a round of status messages in each home.

Tests: `a_standby_that_reaches_a_partitioned_home_does_not_fence_a_signer_that_uses_it` and `a_standby_replaces_a_signer_on_members_of_every_protocol_version`.

Released members never confirm that their peers answer, so with fewer than 4 members of protocol version 5 the check is skipped. Requiring it would refuse every takeover from a connected signer.
`a_standby_does_not_fence_the_user_of_a_partitioned_home_of_version_4` is expected to fail.

A tester noted that a home's answer counts for the rest of the attach, at most `attach_timeout`. It stays so: links can as well fail just after a fresh answer.
