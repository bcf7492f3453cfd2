# A salvage reset the age of the backups

**Found by** a model tester, as a lead.

**Schedule.** The cache array is lost, and the host withholds the newest backups. The operator runs `export --salvage`, and then `restore --max-age-seconds`.

**Effect.** The check passed, although any write after the remaining backups could be absent.

**Cause.** The salvage had the time of its own snapshot, which lacks every write that only the cache array had.

**Fix.** It has the time of the newest backup without missing sectors. If there is none, it has no time, and fails the check for any limit.

**Cost.** The printed age is an upper bound: the homes' sectors are usually newer.

**Test.** `a_salvage_has_the_age_of_the_backups_that_it_continues`.
