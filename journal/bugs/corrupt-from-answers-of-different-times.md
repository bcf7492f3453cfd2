# A read reported `Corrupt` for a sector with 11 or 12 intact shards

Two model testers, of the array protocol and of client histories, found this on real processes. Two members answered a read with a bad tag, and repaired their cells. Two others got the
delayed request only after their own cells had been damaged. The read failed as `Corrupt`, whose documented remedy overwrites the sector. The next read returned the data.

## Cause

The writer decided from one gather, as soon as every slot had answered or at the read's deadline. The answers to one gather are from different times.

## Fix

`resolve_shortages` is now the only source of `Corrupt`, and it needs the members' own proof of loss, `Shortage::confirm`: a second gather, started after the first has ended, finds the same slots lacking.
Any other read ends with its data or as `Unavailable`.

Test: `cells_that_were_damaged_at_different_times_do_not_make_a_sector_corrupt`.

## Cost

One more round trip for a lost sector. While a member is silent, the error now comes after two retry timeouts instead of 5 s.
