# One read error started a new chain

**Found by** a model tester, from the code.

**Schedule.** One read of a manifest fails while the loop loads its chain.

**Effect.** The loop wrote a full backup, during which it writes no increment, and retention then dropped an older chain.

**Cause.** An I/O error counted as damage.

**Fix.** The first such error only fails its interval. A second in a row starts a new chain, so that an unreadable file does not end the backups. That deletes nothing without [proof](../backup-fallbacks.md).

**Cost.** One interval after a permanent error.

**Test.** `one_read_error_starts_no_new_chain`.
