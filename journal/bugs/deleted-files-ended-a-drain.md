# Deleting both files ended a drain

**Found by** a model's review of the documents.

**How it showed.** Reproduced: after `drain.json` and [its copy](deleted-file-ended-a-drain.md) were deleted, `restart-host` brought the members back, although the operator had been told that a reboot was safe.

**Cause.** The daemon wrote the files once.

**First fix.** It writes a missing file again within 5 s, and before `restart-host`. If both files went while no daemon ran, the next one still had no record.

**Second fix.** The command first has other hosts with more than half of array 0's slots record the drain with the machine's boot id. A daemon that has neither a drain file, nor the file `undrained`, nor an enclave asks them, and starts no enclave until such a majority has answered.
A host drops its record when the drained host reports that it is not drained. That needs nothing from the command or the daemon that ended the drain, so an earlier release's `--undrain` leaves no record.

An earlier release's command announces only the slots, which a model tester showed to leave no record. The receivers now ask those slots' hosts: `the_other_hosts_record_the_drain_of_an_earlier_releases_command`. That command still checks no majority.
They ask the hosts of those arrays' standbys too, because a model tester of healing drained one with no slot of its own: `the_other_hosts_record_an_earlier_commands_drain_of_a_host_with_only_standbys`.

**Cost.** A drain needs that majority to answer. A host that is reinstalled without a reboot stays drained until `--undrain`. Hosts of earlier releases record nothing, and count toward the majority so that their upgrade can drain. Beside them the bug stays open: `a_drain_outlasts_the_deletion_of_both_files_beside_hosts_that_keep_no_record` is expected to fail.

**Failed attempt.** An empty System V message queue as a third record passed the test, and was removed. A model tester showed that an earlier release's `--undrain` leaves it, so the next new daemon drained a serving host and restarted no enclave. It also drained a host that was reinstalled in the same directory.

**Tests.** `a_running_daemon_restores_the_deleted_files_of_its_drain`, `a_drain_outlasts_the_deletion_of_both_files_while_no_daemon_runs`, `a_drain_outlasts_all_files_of_its_host_and_the_restart_of_every_daemon`, `a_host_without_a_record_of_its_drain_waits_for_the_other_hosts` and `the_copy_of_a_drain_that_an_earlier_release_has_ended_drains_no_serving_host`.
