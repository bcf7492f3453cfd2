# An interrupted `link` could not finish after a migration

Found by a model tester of the connectors. `link` stopped between the two halves of a channel, and the second volume was migrated. Each later `link` was refused, and a transfer on the half channel stayed pending for good.

## Cause

The first half gives its key only to the recorded volume id, which a migration changes.

## Fix

Before the first half, `link` stores the second volume's id in that volume's own reserved sector, which a migration copies. The channel's format is unchanged.

An inactive first half that `link` may replace was rejected: the second volume may hold its key already, so it takes four writes and still strands a half after a wrong `link`.

A half channel that the previous release left has no such record. There the retired volume is the proof: `link` accepts it before its successor in the list, and checks that its members name that successor.
Once it is erased, no fix exists. The successor has no trace of it, and so looks like a third volume, which could credit a transfer a second time. The previous release's `link` refuses a volume with the record.

## Test

`an_interrupted_link_continues_after_a_migration` and `an_interrupted_link_of_the_previous_release_continues_after_a_migration`.
The latter first asked `link` to accept an unrelated empty volume, which must be refused. It now has retired volumes, and requires that refusal too.
