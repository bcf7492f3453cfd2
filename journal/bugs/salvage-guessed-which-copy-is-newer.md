# A salvage guessed which copy is newer

**Found by** reading [the second fix](salvage-omitted-newer-home-copies.md) of the salvage's filter. No release had it.

**How it showed.** After `export --salvage`, a restore gave the older of a sector's two copies, as unverified, in three cases. A test reproduced each.

| case | copy that was lost | test |
|---|---|---|
| The sector's write was open when its home failed, so a backup lists it as missing and still has its value | The backup's | `a_salvage_hides_no_value_that_a_backup_has_beneath_an_open_write` |
| An earlier chain is damaged | The home's | `a_salvage_adds_newer_copies_beside_a_damaged_earlier_chain` |
| An increment of format 1 did not read its parent's lost sectors again | The home's | `a_salvage_adds_newer_copies_of_lost_sectors_that_increments_of_format_1_did_not_read_again` |

**Cause.** The salvage decided which copy is newer, but it has no identity, and so inferred the backups' versions of a sector from their manifests.

**Fix.** The reader decides, because it sees both versions. The salvage writes every copy that it reads, and marks those below the newest backup's version. For such a copy the reader searches as for a missing sector, and takes the higher version. The filter is deleted, and so is the list of lost sectors that increments carried for it.

**Rejected.** Holding the marked bodies in memory during the search, which can be the whole volume. The reader keeps their versions, and reads the salvage's parts again at the end.

**Cost.** A bit in the record's kind, in backup format 2. A salvage has one copy of each sector that the chain lacks, needed or not, and a restore decrypts it twice. If a damaged backup may be newer than the copy, the restore fails until it gets `--allow-older-copies`, as it does without a salvage.
