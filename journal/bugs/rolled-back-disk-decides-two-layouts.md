# A rolled-back disk lets one generation have two layouts

**Open.** `a_host_with_a_rolled_back_disk_does_not_vote_beside_hosts_that_missed_its_vote` is expected to fail.

**Found by** reading the fix for [restored files](restored-votes-decided-two-layouts.md).

**How it shows.** Three of five hosts decide a generation. One of them is rolled back to a snapshot, and then decides the same generation differently with the other two. The test writes the stamp that a snapshot would restore.

**Cause.** A snapshot restores the inode and the change time of `votes.json` too, so the daemon takes it for its last write.

**Why it stays.** The host reads the same after a reboot and after a rollback. Recovering after every reboot was tried, and blocked `move --dead` for good beside dead hosts.

**Workaround.** Delete `votes.json` after such a restore, before the daemon starts.
