# After a failover, one silent home stopped all backups

Found by a model tester. While one home was unavailable, a successor acknowledged writes to the others for 60 s, and wrote no backup.

**Cause.** A successor does not know which sectors its predecessor changed, so its first increment reads every header. The scan deferred the silent home's sectors without limit.

**Fix.** Backups take a partial snapshot, whose scan lists the sectors of a home that is reported unavailable as `Missing`. The next increment asks for them again. This is safe only because a missing sector no longer hides or frees its older copies.
Nothing is skipped while the cache array is silent too: no write is acknowledged then, so such a backup would add nothing.

**Cost.** Until the home returns, each increment lists its unread sectors again.

**Test.** `a_partial_scan_finishes_beside_an_unavailable_home`.
