# An erasure removed a live sector from the backups

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** 20,000 wallets took 4,000 writes/s, and one write in ten was followed by `wait_erased`. After a power cut, four restores lost 48, 15, 77 and 11 wallets that every earlier backup had. The dry run called the backups intact.

**Cause.** `wait_erased` wiped the old value that a snapshot kept for its scan. The backup then had an erased record, which hides every earlier copy so that a deleted key stays deleted. But the sector had only been overwritten.
The model test erased only after a discard, and excused a sector whose last record was erased.

**Fix.** An erasure leaves the values of a backup's snapshot. It never reached backups: the same erasure a moment later finds the value already in a file.

| option | verdict |
|---|---|
| Fall back to an earlier backup | A wallet that is erased at every write can be absent from all of them |
| Store the newer value | The backup would hold half of a transfer |
| Fail the backup | None finishes under steady erasures |
| Let `wait_erased` wait for the scan | A call would wait for the disk |
| Keep the value | Chosen |

**Cost.** The old value stays in the signer until the running backup has written it, as those in the backup's buffers always did. A key that is deleted during a backup is in that backup.

**Still open.** Backups of 0.4.0 have such records, and nothing in them tells an overwrite from a deletion. `restore --until` reads an earlier backup.

**Test.** `a_backup_keeps_a_sector_that_is_overwritten_and_erased_during_its_scan`. The model test and the simulator now fail on an erased item in a backup. The simulator had demanded the opposite, and still does for every other scan.
