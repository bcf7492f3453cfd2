# The increments could not bridge a damaged full backup

**Found by** a model tester, from the code.

**Schedule.** The loop writes increment `N`, a write commits, and the loop takes the snapshot of a full backup. That is published before increment `N + 1` starts, which is usual when the signer has the volume in memory. Later the full backup is damaged, and the operator moves it away, as the runbook says.

**Effect.** `restore` refused `N + 1` as forked. Only `--until N` worked, which gives up every write since: up to an hour with the defaults. No wrong value was returned.

**Cause.** `N + 1` named `N` as its parent, but began at the full backup's version. Only the full backup had the writes between the two snapshots. The existing test published the full backup after `N + 1`.

**Fix.** `N + 1` begins at the version of `N`, if `N` is intact. It also reads again what `N` has as missing, erased or lost. The format is unchanged.

**Test.** `the_increments_bridge_a_damaged_full_backup_that_is_moved_away`.
