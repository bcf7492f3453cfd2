# A lost home turned unused sectors into lost ones

**Found by** a model tester, on real processes.

**Schedule.** A home is lost. A signer that starts afterwards writes a backup, which has all of the home's sectors as lost. `restore --to` follows.

**Effect.** The home's deleted and never written sectors were lost in the new volume, and no call makes a sector unwritten again. Without that backup, they were restored.

**Cause.** The reader took each lost record for proof of a write after the tombstone. A record without a version proves nothing.

**Fix.** The sector gets its earlier state, unless a backup knows the version of a later write. A full backup that omits the sector shows that it was unwritten.

**Cost.** None. The state is unverified.

**Tests.** `a_sector_without_a_known_version_gets_its_tombstone_or_stays_unwritten`, and `a_sector_stays_lost_if_a_backup_knows_a_later_write_or_none_has_its_state`.
