# A home on dead machines could not be replaced from a backup

**Found by** a model tester.

**How it showed.** Seven machines of one home were gone for good. `declare-dead`, `move --dead` and `recover` each named another of them as the remedy, and `restore --to` failed on the unavailable sectors.

**Cause.** Silence never proves a loss, and a restore took the backup only for proven ones. Unlike `migrate`, it had no way for the operator to give sectors up.

**Fix.** `restore --to` lists the unreadable sectors as `migrate` does, and takes those of `--discard-sectors` from the backup, as unverified. That is safe if the home returns, because the source's cache array has retired.

**Test.** `the_listed_sectors_of_a_silent_home_come_from_the_backup`.
