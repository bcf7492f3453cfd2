# One cache line that was damaged beyond parity made every home unreadable (partly open)

A model tester of the library inverted one byte of one line on 7 members. Every attach then failed as `Corrupt`, after it had fenced the signer that still had the line in memory.
A model tester of freshness showed that the homes are also unreadable after the cache array's fourth loss. Both are beyond the fault limit.

## Cause

Only a line's label says which sector it hides, so an attach needs every label. A member withheld the label with the rest of a cell that had a bad tag, although the label is 10 of its 640 bytes. It wiped the label when it gave the sector up.
And labels could be read only after fencing.

## Fix

- A member [keeps a copy of each label outside the cell](refill-drops-the-label-of-a-lost-line.md), so a lost line fails only its sector.
  The first fix sent the label's bytes of a damaged cell as unverified, and needed 3 intact cells beside them. It failed when the damage hit the label's bytes, as the tester's did, or after refills.
- While a signer is connected, an attach or a migration first checks every label without fencing. It waits while one is unreadable, and fails as `UnreadableLine`.

Tests: `a_lost_line_fails_only_its_sector_if_enough_cells_have_its_label`, `the_label_of_a_rolled_back_write_does_not_replace_that_of_a_lost_sector` and `an_attach_that_cannot_read_a_line_does_not_fence_the_signer_that_has_it`.
`a_lost_line_fails_only_its_sector_if_its_label_is_lost` has the tester's damage.

## Cost

A takeover from a connected signer reads the labels twice. Members of an earlier protocol version do not answer the check, so with fewer than 7 newer members and none of version 5, any damage on those delays the attach until it is repaired (`an_attach_checks_the_labels_beside_a_member_of_version_2`). Any holder of the credential can now read the labels, which are sector indexes and versions, without attaching.

## What stays open, and why

If the whole cache array is lost, or a line without a label, take two histories: in one, the line held an acknowledged write of sector `s`; in the other, of sector `t`. A write to a line sends nothing to any home, so every surviving member is in the same state after both.
Serving `s` from its home is a rollback in the first history, and nothing tells it from the second. That holds for every `s`, so every home must refuse.

| option | why it was not taken |
|---|---|
| Mark the sector at its home before its first write to a line | It is a new stored format, and adds the home's round trip that the cache array exists to avoid |
| Decrypt the header of a line without a label from its first shard | Only the whole stripe has a tag. One changed bit would name another sector, and so roll the real one back |
| Let an operator serve the homes anyway, or rebuild the cache array from the running signer | Each is a new feature, and the first is a rollback |

`the_homes_serve_after_the_loss_of_the_cache_array` and `a_lost_line_without_a_label_fails_only_its_sector` are expected to fail.
A cache array that release 0.1.0 created has no labels, so any lost line is such a case. A migration gives the volume labels.

### Members of releases 0.1.0 and 0.2.0

They tell no signer but the owner about their cells, so if all members are that old, a standby gets the same messages with and without the damage. It can only refuse every takeover from a connected signer, or none.
Refusing all saves nothing: the refusal would say nothing about the line, so every failover would have to stop the old signer first, which destroys the same copy. Members of 0.1.0 do not even report the session, so no signer could attach again.
Members of versions 3 and 4 report only their own cells, so the same holds for damage that only older members beside them have.

`an_attach_finds_damage_in_a_cache_array_without_a_member_of_version_5` is expected to fail.

One member of version 5 is enough: it fetches the older members' cells as their peer, and passes their labels to the standby. The standby gives each member 500 ms for its first answer before it concludes that none is that new.
Cost: while the newer members are too few to decode a label, each takeover from a connected signer moves every older member's table, up to 40 MB each, and waits while no forwarder reaches its peers.
With 12 real enclaves of 0.2.0, one new one and 65,536 lines, `ramvault read --force` took 0.6 s, against 0.2 s without a connected signer.

Tests: `an_attach_finds_damage_that_only_members_of_version_2_have`, `one_member_of_version_5_shows_a_standby_the_damage_of_its_older_peers` and `neither_tolerable_damage_nor_a_cut_off_forwarder_blocks_a_takeover`.

## The testers' scripts

That of the damaged line passes: the copies of the label name the line's sector, so the homes serve all others.
That of the cache array's fourth loss still gets `Lost`. Its sectors never had a line, but only the dead signer knew that, so the argument above applies.

The cases that need a node of protocol version 1 to 4 ended with [the deletion of those versions](../protocol-versions.md#versions-1-to-4-are-deleted), as did their tests.

## Resolution

The [majority seal](../majority-seal.md) keeps every line's header through 6 losses, and the cache array without labels is [deleted](../deleted-modes.md).
`only_an_undecodable_write_refuses_if_the_signer_crashes_too` replaces `the_homes_serve_after_the_loss_of_the_cache_array`, whose cache array had spares.
