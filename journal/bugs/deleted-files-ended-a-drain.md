# Deleting both files ended a drain

**Found by** a model's review of the documents.

**How it showed.** Reproduced: after `drain.json` and [its copy](deleted-file-ended-a-drain.md) were deleted, `restart-host` brought the members back, although the operator had been told that a reboot was safe.

**Cause.** The daemon wrote the files once.

**Fix.** It writes a missing file again within 5 s, and before `restart-host`.

If both files went while no daemon ran, the next one still had no record. A drain now also creates an empty System V message queue, whose key covers the host, its directory and the boot id. No deletion of files removes it, and a reboot does.
A record on the other hosts cannot be read when they are silent, and could outlast an `--undrain`.

**Cost and limit.** A drain fails where System V IPC is forbidden. A daemon that finds neither the files nor the queue, as in a new container without its directory, looks reinstalled and starts its members.

**Tests.** `a_running_daemon_restores_the_deleted_files_of_its_drain`, `a_drain_outlasts_the_deletion_of_both_files_while_no_daemon_runs`.
