# A read-only disk blocked down and drains

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** `down` failed on a host with a read-only disk, and that host's enclaves kept their shards.

**Cause.** The host removed its files first, and returned at the first error.

**Fix.** It erases the enclaves in any case, and then reports the error. `down` still fails until the files can be removed, because a restarted daemon would start blank enclaves from them.

**Test.** `down_erases_the_enclaves_of_a_host_with_a_read_only_disk`, which failed before.

**Open.** Neither was attempted.

- `--undrain` fails, because a `drain.json` that stays would drain the next daemon (`a_host_with_a_read_only_disk_is_undrained`). A reboot ends the drain.
- `--drain` first writes after the members have left, so on a read-only or full disk it fails and costs a refill (`a_drain_that_a_read_only_disk_cannot_save_stops_no_member`). The margin holds.

## Drains without a disk

Both drain bugs are fixed. A drain lasts for one boot, so its file is now only in `/dev/shm`. A read-only disk keeps the file `undrained`, so a daemon ignores it there and asks the other hosts.

**Tests.** `a_host_with_a_read_only_disk_is_undrained`, `a_drain_on_a_read_only_disk_outlasts_the_daemon_and_its_file`.
