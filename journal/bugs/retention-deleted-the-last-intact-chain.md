# Retention deleted the last intact chain

**Found by** a model tester, on real processes.

**Schedule.** The backup disk starts to alter new parts, and keeps their sizes.

**Effect.** After two full backups, no backup could be restored. The status had no failure.

**Cause.** Retention took a chain for intact if its manifests and the sizes of its parts were right.

**Fix.** It compares every part of the newest chain with its hash before it deletes anything. It does the same for a chain that it keeps for a lost sector or a recipient, before it deletes what precedes that one. It also refuses if an earlier name has a later version.

**Cost.** One more read of each full backup. The kernel may answer that from its page cache, so only a dry run on a copy tests the medium.

**Tests.** `retention_deletes_nothing_beside_an_altered_part_of_the_newest_chain`, `retention_keeps_what_precedes_an_altered_copy_of_a_lost_sector`, and `retention_keeps_a_later_version_with_a_lower_number`.

The loop then reports the chain as not restorable, and writes a full backup: `an_altered_part_ends_the_restorable_status_until_the_next_full_backup`.
