# A missing sector hid its backed-up value

**Found by** a model tester, on real processes.

**Schedule.** A home stops answering under writes. Each direct write that is open stays open, so every later backup has its sector as missing.

**Effect.** A restore gave those sectors as lost, although an earlier backup had their last acknowledged values: about 3,200 of 8,192 at 2,000 writes/s. Retention then deleted those backups. The dry run passed.

**Cause.** The reader let a missing record hide earlier ones, as an erased one must. Retention looked only at lost sectors. The checks excused every missing sector.

**Fix.** Only an erasure hides an earlier copy. Missing and lost sectors have the same [fallbacks](../backup-fallbacks.md).

**Cost.** The restored state of such a sector is from an earlier snapshot than the others'. It is unverified, or proven by its version, like any other.

**Test.** `a_missing_sector_keeps_its_last_value_through_retention`. `the_newest_record_hides_earlier_ones_unless_it_is_lost_or_missing` expected the bug, and now expects the earlier value.
