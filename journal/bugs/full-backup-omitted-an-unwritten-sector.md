# A full backup omitted an unwritten sector beneath an open write

**Found by** the [model test](../backup-model.md).

**Schedule.** A sector's first write is open when its home fails. The scan returns the sector as missing, and then its last committed state, which is unwritten.

**Effect.** A full backup kept only the first item. Without an earlier backup, a restore then gave the sector as lost, and no call makes it unwritten again.

**Cause.** A full backup omits unwritten sectors, because absence shows that. It does not after a missing record. The second item was new, and this rule had not followed it.

**Fix.** A full backup omits an unwritten sector only if it has no lost or missing record of it.

**Cost.** 17 bytes per such sector.

**Test.** `a_full_backup_keeps_the_unwritten_state_beneath_an_open_write`.
