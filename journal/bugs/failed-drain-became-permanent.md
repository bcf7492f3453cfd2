# A failed drain became permanent when the daemon restarted

**Found by** a model tester of the fixes of drains, on real processes. No release had this bug.

**How it showed.** `--drain` failed on a full disk, and the daemon restarted within the lease. The host then stayed drained, and no standby took its slots.

**Cause.** The other hosts had [recorded the drain](deleted-files-ended-a-drain.md), and the daemon had removed `undrained` before its write failed. The next one had no file, and believed the records.

**Fix.** `undrained` goes only after both drain files are written. The command also cancels the lease after that failure.

**Test.** `the_other_hosts_records_of_a_failed_drain_do_not_drain_the_next_daemon`.
