# A drain that the other hosts could not record kept its members out

**Found by** a model tester of the fixes of drains, on real processes. No release had this bug.

**How it showed.** With full disks on 3 of 7 other hosts, `--drain` kept its members out for its whole timeout, and then named no cause.

**Cause.** The command retried the [announcement](deleted-files-ended-a-drain.md) while it renewed the lease, and dropped the hosts' errors.

**Fix.** It announces once, with a longer timeout. Without a majority it cancels the drain, and fails with those errors.

**Test.** `a_drain_that_the_other_hosts_cannot_save_ends_with_their_errors`.
