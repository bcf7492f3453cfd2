# Lost sectors in a migration

## Problem

A sector that an operator gave up became a tombstone, so the signer took a lost wallet for a deleted one. One recovery made 14,089 tombstones for 403 lost sectors. The majority seal also lets a target survive with lost bodies, which the copy took for a failed read and never wrote.

## What is copied

| the source answers | the target gets | why |
|---|---|---|
| `LostSector` | the same, under the header's version, without a list | The answer is a proof and no timeout, and the copy gives up nothing that the source has. Asking the operator was the first plan, but then `migrate_to` could never move a recovered volume unattended. |
| that a home is lost or silent | nothing, until its sectors are listed; then `LostSector` without a version | A host can fake both. Without its headers, that home's tombstones and unwritten sectors cannot be told from its values, so all are lost. |
| a value, for a listed sector | that value | It used to become a tombstone even if its home had returned. |

`migrate_to` gives up no sector of a silent home: its signer may have written that sector after the list was made.

## When the target's copy stands

The first draft overwrote the target whenever the source failed, as the tombstones did. That destroys the only copy in two cases where it is provably current:

- It has the version that the source's header names.
- A retirement names the target. The attachment that retired the source had verified the copy, and a later importer can only have read the same final state. A replacement that no retirement names yet has no such proof, and its unwritten sectors would pass for the source's.

## A majority seal in the target

The importer writes to the homes directly, so a seal of the cache array loses nothing, and a running migration continues. A seal of a home loses bodies that were verified before it.
Checking one sector per home before the activation does not see that if the sector is unwritten. So a migration's attachment fails at any home's seal, and the next call compares every sector again.

That call also copies the homes that are still importing beside an active cache array. It used to only activate them. No signer has written their sectors, because it cannot attach them.

## Not solved

With 7 or more losses in the target's cache array, nothing proves that the target never served or was replaced. [Two attempts](bugs/target-lost-its-leading-array.md) failed.
A third was considered and not built: let a replacement need the cache array and one home, or else all homes, so that any two share an array. It keeps the worst flaw of the second attempt, in which a false loss retires some homes while others activate.
