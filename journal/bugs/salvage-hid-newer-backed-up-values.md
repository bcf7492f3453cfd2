# A salvage hid newer backed-up values

**Found by** a model tester, on real processes, before any release.

**Schedule.** A full backup has a home's sectors as lost or missing. They are later updated in cache lines, and the increments have that. The cache array is lost, and `export --salvage` follows.

**Effect.** The restore gave those sectors the homes' older copies, as unverified. Without the salvage it gave the updates.

**Cause.** An increment reads the chain's lost and missing sectors again, whatever their versions. That is right for a volume, but a home without its cache array can be behind the backups, and the reader takes the newest record.

**Fix.** A salvage includes a copy only if its version is at least that of the newest backup that may have a state of the sector.

**Cost.** A copy between two backups' versions is omitted if a later backup does not list its sector as lost or missing. That backup then has the same state or a newer one.

**Test.** `a_salvage_hides_no_backed_up_value_and_adds_what_the_backups_lack`.

The first version of this fix omitted too much: see [salvage-omitted-newer-home-copies.md](salvage-omitted-newer-home-copies.md).
