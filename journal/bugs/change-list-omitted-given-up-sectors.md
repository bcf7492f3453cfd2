# The list of changes omitted a sector that a migration gave up

Found by a model tester. A sector was written after `since`, and `migrate --discard-sectors` gave it up. The source had listed it as changed, and the target's list was empty.

**Cause.** A migration stores a lost sector whose version is unknown as version 0.0. A successor's scan of the headers took that for an old version.

**Fix.** Such a header has no version, so the scan loads the sector and reports it as lost. That costs one read per such sector.

**Test.** `the_changes_include_a_sector_that_a_migration_gave_up`.
