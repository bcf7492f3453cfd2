# Deleting both files ended a drain

**Found by** a model's review of the documents.

**How it showed.** Reproduced: after `drain.json` and [its copy](deleted-file-ended-a-drain.md) were deleted, `restart-host` brought the members back, although the operator had been told that a reboot was safe.

**Cause.** The daemon wrote the files once.

**Fix.** It writes a missing file again within 5 s, and before `restart-host`.

**Still open.** If both files go while no daemon runs, the next one has no record of the drain. A third copy only moves the problem, since a machine with every copy deleted looks reinstalled and must start its members.
A record on the other hosts cannot be read when they are silent, and could outlast an `--undrain`.

**Failed attempt.** An empty System V message queue as a third record passed the test, and was removed. A model tester showed that an earlier release's `--undrain` leaves it, so the next new daemon drained a serving host and restarted no enclave. It also drained a host that was reinstalled in the same directory.

**Test.** `a_running_daemon_restores_the_deleted_files_of_its_drain`. `a_drain_outlasts_the_deletion_of_both_files_while_no_daemon_runs` is expected to fail.
