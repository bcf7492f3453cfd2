# An open write kept the value before it out of every backup

**Found by** a model tester, on real processes. It remained after the fix of [a missing sector](missing-sector-hid-its-backed-up-value.md).

**Schedule.** A direct write is acknowledged after the last backup. The home fails, and a second write of the sector stays open. The signer writes more backups, and crashes. `recover` and `restore` follow.

**Effect.** 290 of 8,192 sectors stayed lost at 2,000 writes/s, although later backups had succeeded.

**Cause.** The second write replaced the value in the signer's memory when it was sent. The backups could only list the sector as missing, and the earlier ones lacked its latest version.

**Fix.** An open direct write keeps the value that it has replaced until it commits. A partial snapshot gives the sector as missing, and then with that value. The first item makes the next increment read the sector again, because the open write can still commit. In a lost home, the first item is `Lost`.

A new variant of `ScanValue` would have been plainer, but breaks every program that matches on it. A plain snapshot still has each sector once.

**Cost.** A replaced body is released one commit later: at most 64 MiB for each silent home. No body is copied. A value that the signer did not have in memory is still only missing.

**Tests.** `a_partial_snapshot_has_the_committed_value_beneath_open_writes`, and `the_committed_value_that_follows_a_missing_record_is_the_sectors_state`. The simulator checks that each such value was committed, and is as new as every acknowledgment before the snapshot, but 6,000 seeds had only one.
