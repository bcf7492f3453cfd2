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

A tester noted that a home's answer counts for the rest of the attach, at most `attach_timeout`. It stays so: links can as well fail just after a fresh answer.

## Beside older members

Released members never confirm that their peers answer, so the check was skipped with fewer than 4 members of protocol version 5.
Now one such member holds the standby back while it has no quorum of peers and the owner uses the home. It overrules members of version 2, which report a partition without asking the owner.
Cost: if every newer member of a home is cut off from its peers, a signer that still uses it must be stopped before a takeover. A hung one need not be.

Tests: `one_member_of_version_5_keeps_a_standby_from_fencing_the_user_of_a_partitioned_home` and `a_cut_off_member_of_version_5_does_not_block_the_successor_of_a_hung_signer`.

## A home without a member of version 5 stays open

Only `lacks_quorum` tells a standby about the links of a member of version 3 or 4, and the owner's `OwnerHasQuorum` clears it for 3 s.
No timing of the inquiries avoids that. Each makes the member ask the owner again, and after a gap of 3 s the member starts its check anew.
So the standby gets the same answers with and without the partition. These options were rejected without being built:

| option | why |
|---|---|
| Refuse every takeover from a connected signer | The refusal says nothing about the links. Every failover would have to stop the old signer first, which ends the home's service just as fencing does |
| Attach the home before the cache array, which needs its links | The first home that attaches fences the signer, so it protects only a volume whose homes are all partitioned |
| For version 2, wait until `lacks_quorum` could appear | The host sets that delay, and the report is the same for a hung signer, whose successor it would block |

`a_standby_does_not_fence_the_user_of_a_partitioned_home_of_version_4` is expected to fail.

## A signer of 0.2.0 or earlier

A model tester of mixed releases showed it on real processes. Such a signer sends no `OwnerHasQuorum`, so members took it for hung and reported the partition.

It does answer a message of an older segment with its record. If the owner's session is below protocol version 3, a member now sends one with each peer check, and takes any message of that owner for a use of the home.
Cost: the answer does not show a quorum. While a home lacks one and is not proven lost, as with 4 paused members, such a signer must be stopped before a takeover. A hung one need not be.

Tests: `a_standby_does_not_fence_a_signer_of_version_2_that_uses_a_partitioned_home` and `a_partitioned_home_does_not_block_the_successor_of_a_hung_signer_of_version_2`.

Four members of `be016f3`, `8da3561` or `3f0c260` still report the partition. The standby overrules only members of version 2. No fix has been tried.
`four_older_members_do_not_let_a_standby_fence_a_signer_of_version_2` is expected to fail.

The cases that need a node of protocol version 1 to 4 ended with [the deletion of those versions](../protocol-versions.md#versions-1-to-4-are-deleted), as did their tests.
