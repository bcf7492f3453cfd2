# A salvage omitted a home's newer copies

**Found by** a model tester, on real processes, before any release. The fix of [salvage-hid-newer-backed-up-values.md](salvage-hid-newer-backed-up-values.md) introduced it.

**Schedule.** Sectors are backed up, and then updated. Their home is silent during an increment and a full backup, and returns. The cache array is lost before the next backup, and `export --salvage` follows.

**Effect.** The salvage wrote none of the updates, and exited with 0. The restore gave the old values, as unverified.

**Cause.** The salvage includes a copy only at or above the version of the newest backup that has the sector's state. It chose too new a backup in two cases:

- It stopped at the backup that a fallback names. That one only may have a state, and here had the sectors as missing too.
- It took an increment that does not list a sector as proof that the sector is unchanged. But above 65,536 lost sectors, an increment does not read its parent's lost sectors again. The tester found this case in the code.

**Fix.** The salvage follows the fallbacks through earlier chains, as the reader does. An increment's `absent_sectors` also has the lost sectors of the chain's increments, unless it has a state of them. The format is the same.

**Cost.** Until the next full backup, each increment's manifest repeats the bitmap of those lost sectors.

**Limits.** The salvage has no identity, so it decides by the manifests alone. By the code:

- If a fallback's chain is damaged, it includes only the copies at or above the version of the backup that the fallback names.
- A sector with an open write can have a missing record and then its last committed value. The manifest lists it as missing, so an older home copy can hide that value.
- Increments of format 1 do not list the lost sectors that they did not read.

**Tests.** `a_salvage_adds_newer_copies_after_an_outage_that_spans_full_backups` and `a_salvage_adds_newer_copies_of_lost_sectors_that_increments_did_not_read_again`.

Those limits ended with [a comparison in the reader](salvage-guessed-which-copy-is-newer.md), which replaced this fix.
