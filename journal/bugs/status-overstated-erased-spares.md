# A member reported `stable` before it had erased its spares

Found by the sweep once it drew a removal step of 1 or 2 spares: 2 of the first 3,032 seeds broke the erasure invariant.

## Schedule

1. Damage a sector's cell, and overwrite the sector. The overwrite misses the old spare, which is a documented exception until `stable` passes it.
2. `stable` passes more spares than one step erases.

Expected: no old spare once the member reports that `stable`. Observed: it stayed for a few more steps, which follow at once.

## Fix

`MemberStatus::stable` stays below the oldest spare that the member still has, and the exception now ends there. The spare is not erased sooner.
That would need a tag check on every overwrite, which in-order writes skip, or a step without a bound.
