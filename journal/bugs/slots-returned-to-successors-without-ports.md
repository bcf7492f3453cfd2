# Slots returned to successors that could not get their ports

**Found by** a model tester of the healing fixes.

**How it showed.** A member hung, its daemon was restarted, and a standby healed the slot. The standby then handed over to a successor beside the hung process, which no signer could reach. Four such slots stopped a healthy volume. A hung candidate had the same effect. The bug came with successors for unresponsive enclaves.

**Cause.** The host killed only an enclave whose last status showed an earlier occupancy. The standby's probe of the port succeeded, because the hung process's backlog accepted it.

**Fix.** One rule, `may_kill_after_swap`, decides both whether the host kills the enclave and whether its successor counts for healing. It now covers a candidate that has been silent since before its successor started. It excludes an enclave that was adopted while hung: that one's array is unknown, and with a wrong state file it may vote in another volume. Its slot stays on the standby.

**Second fix.** Without a standby, the slot of such an enclave stayed down. Killing it by its control socket's name was rejected, because a founder gets that name before its array exists, and renaming the socket would hide the enclave from `down` for a moment.
An assigned enclave now listens at a second name, which has its array's id. A host reads that when it adopts the enclave, and checks the listener's pid, because anyone can take a name. The rule for the kill is unchanged.
`the_slot_of_an_unidentified_enclave_heals_without_a_standby` passes. It accepted any healthy status once the process had ended; it now requires a new pid as the slot's voter, an open port, and a read that needs the successor's shard. The two tests that need an unknown array use a build without the second name, with the same assertions.

**Third fix.** An enclave of 0.2.0 publishes nothing, so the daemon saves each enclave's array in `enclaves.json`, under its random socket name, within 5 s of its first status.
`the_slot_of_a_hung_enclave_of_the_previous_release_heals_without_a_standby` waits for that file, and passes. The tests that need an unknown array delete it.

**Fourth fix.** An enclave of 0.2.0 could hang before any such daemon had recorded it. The argument that its array is only in its memory was wrong: the daemon of 0.2.0 logs the enclave's lines, which name the array, with the pid.
The host now searches its log files once for an adopted enclave that does not answer. A line counts only for the same pid and slot, and if it is not older than the process.
`the_slot_of_an_enclave_that_hung_under_the_previous_daemon_heals_without_a_standby` failed before and passes. The tests that need an unknown array delete the log too.

**Open.** The lines may have been dropped, rotated out or deleted. Then two histories are the same in every file, socket and answer: the process votes in this array; or it votes in a second volume, this array's member at that address is dead, and the host has an old state file.
In both, a successor takes the slot. A kill in the second takes a paused voter from the other volume, so no rule may kill in the first. The process's memory is not dumpable, and its peers have closed their sessions.
Leaving it the port was considered: the successor would advertise another one, which the layout, the relay and the hosts' probes do not know, so it would count as down anyway. An operator can kill the process.
`the_slot_of_a_hung_enclave_that_no_file_names_heals_without_a_standby` is expected to fail.

**Tests.** `a_slot_returns_only_once_an_unidentified_enclave_has_freed_its_port`, `a_paused_candidate_is_killed_once_its_successor_votes`.

**Closed in 0.4.0.** What remained open needed a [deleted mode](../deleted-modes.md), whose tests are deleted too.
