# A standby fenced a signer that still used a partitioned home (partly open)

A model tester of the clients cut the links between a home's members, and those from a standby to 4 of them. The signer reached all 13, and kept serving. The standby fenced it, and could not serve that home.

## Cause

The check before an attach excused a home whose members lack a quorum among themselves, because no signer can attach it. But an attached owner needs no links between the members.

## Fix

A member that a standby asks about its peers also asks the owner, which answers `OwnerHasQuorum` once 10 voters have echoed a new stamp. The member then does not report a missing quorum. Both must have protocol version 3.
Excusing the home only if the owner has no session was rejected: it would also block a takeover while 4 members are paused.

Test: `a_standby_that_misses_a_partitioned_home_does_not_fence_a_signer_that_uses_it`.

## Open

A standby that reaches 10 of those members passes its check, and can attach that home only once its links return. A fix needs the members of every home to test their links before each takeover.
`a_standby_that_reaches_a_partitioned_home_does_not_fence_a_signer_that_uses_it` is expected to fail.
