# A failed drain never ended on a disk that blocks writes

**Found by** a model tester of operations, on real processes with a frozen file system.

**How it showed.** The members left, the command failed, and the host stayed drained. No standby took its slots, so the arrays stayed one failure from a loss. Other commands waited minutes for that host, and `restart-host` ended its daemon.

**Cause.** The daemon saves its files under the lock that also ends drains and activates standbys, and a write had no timeout.

**Fix.** In a daemon, each write or removal of a state file runs on a thread, and fails after 10 s. Further ones in that directory fail at once until it has finished, so a late write replaces no newer content. The host then behaves as with a full disk.
It removes a drain file that arrives late. `restart-host` refuses while a write blocks, because `execve` would wait for that thread.

**Cost.** A host whose `fsync` takes over 10 s abstains from layouts and cannot be drained.

**Test.** `a_drain_that_a_blocked_disk_cannot_save_ends`.
