# `accept` succeeded on lost sectors

**Found by** a model tester.

**How it showed.** On a restored volume with a lost home, `accept 0 ... 19` printed "accepted 10 of 20 sectors; any others were not unverified", and exited with 0. The other ten refused every read.

**Cause.** The pass skipped lost sectors without counting them.

**Fix.** It counts them, and `accept` prints the count. It fails if the operator has named one. `--all` still succeeds, because a restore can leave lost sectors.

**Test.** `accept_fails_on_a_named_sector_of_a_lost_home`.
