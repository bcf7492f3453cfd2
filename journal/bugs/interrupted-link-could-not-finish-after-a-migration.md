# An interrupted `link` could not finish after a migration

Found by a model tester of the connectors. `link` stopped between the two halves of a channel, and the second volume was migrated. Each later `link` was refused, and a transfer on the half channel stayed pending for good.

## Cause

The first half gives its key only to the recorded volume id, which a migration changes.

## Fix

Before the first half, `link` stores the second volume's id in that volume's own reserved sector, which a migration copies. The channel's format is unchanged.

An inactive first half that `link` may replace was rejected: the second volume may hold its key already, so it takes four writes and still strands a half after a wrong `link`.

A half channel that the previous release left has no such record, so finish that `link` before a migration. The previous release's `link` refuses a volume with the record.

## Test

`an_interrupted_link_continues_after_a_migration`.

`an_interrupted_link_of_the_previous_release_continues_after_a_migration` is expected to fail.
