# A rolled-back disk lets one generation have two layouts

**Open after a reboot.** `a_host_with_a_rolled_back_disk_does_not_vote_beside_hosts_that_missed_its_vote` is expected to fail.

**Found by** reading the fix for [restored files](restored-votes-decided-two-layouts.md).

**How it shows.** Three of five hosts decide a generation. One of them is rolled back to a snapshot, and then decides the same generation differently with the other two. The test writes the stamp that a snapshot would restore.

**Cause.** A snapshot restores the inode and the change time of `votes.json` too, so the daemon takes it for its last write.

**Fix, without a reboot.** The daemon saves a second stamp in `/dev/shm`, which no snapshot of a disk restores, and recovers if the two differ. `a_host_with_a_rolled_back_file_system_does_not_vote_beside_hosts_that_missed_its_vote` is the earlier test, which now passes. The remaining one also removes that stamp. Each save writes a third small file, and a daemon's start removes those of deleted directories.

**Why the rest stays.** Take a rebooted host whose votes complete a majority with a set of live hosts, while the others are silent. In one history those are dead, and nothing was decided. In the other, they decided the generation with this host, whose disk was then rolled back. Every reachable disk and every reachable enclave is the same in both. The first must proceed, or no `move --dead` could ever replace the dead hosts, so the second proceeds too. Letting only `move --dead` proceed would not help, because that is the command that each side of a partition runs. Larger quorums were [rejected](../layout-agreement.md) for the same loss of availability.

The host reads the same after a reboot and after a rollback. Recovering after every reboot was tried, and blocked `move --dead` for good beside dead hosts.

**Workaround.** Delete `votes.json` after such a restore with a reboot, before the daemon starts.
