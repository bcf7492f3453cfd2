# A second volume counted the first one's reserved memory as free

**Found by** a model tester, by reading.

**How it showed.** Reproduced with a fixed `/proc/meminfo`: a second volume was created in the memory that the first needs for its spares. If both then fill their spares or standbys, the kernel kills enclaves, possibly on several machines at once.

**Cause.** A daemon reported the machine's available memory. Another daemon's [written tables](second-volume-took-unwritten-tables.md) are resident and so were counted, but its spares and free standbys were not.

**First fix.** Each daemon publishes that amount in the name of an abstract socket, and subtracts other volumes' amounts from the memory that it reports.
That missed a daemon that was stopped, older or in another network namespace, a shared cgroup limit, and a `create` at the same time. Successors ignored the amounts altogether.

**Second fix.** One survey, in `reservations.rs`, feeds the one capacity that placement and successors use.

- It reads the sockets of every network namespace in which it sees a ramvault process.
- An enclave that no published amount covers is charged three times its data segment, which bounds the table and a spare of two cells per sector. That needs nothing from the enclave, so it covers every release.
- Each amount is subtracted from the machine, and from each cgroup limit that contains its process.
- A command that raises a host's plan sends `ClaimMemory` first. The host publishes the claim, then surveys, then answers. Of two claims, the later survey sees the other, so both may fail but not both succeed.

A standby's port has a lock, which is an abstract socket too, and so has the scope of the port: one network namespace.

**Cost.** A local user, in any container, can forge a reservation, which makes placement refuse or choose a lower spare limit. Each daemon reads `/proc` every 30 s, and reports can be that old; a claim that they misled is refused, and the rerun fits. An interrupted command's claim lasts 10 minutes. Uncovered enclaves with a reduced spare limit are overcharged.

**Rejected.** Resident reservations would triple the memory of every idle volume, and free standbys would still need a process to hold theirs. `Committed_AS` counts every program's untouched mappings. A file in `/run` or `/dev/shm` is hidden by the same containers, and outlives its volume.

**Third fix.** I had argued that two containers read the same `/proc` whatever the other runs. That was wrong: `/proc/locks` lists every open file description lock of the machine, in every namespace.
A daemon now also locks a range of an empty memory file, whose offset names the volume and whose length is the amount. Its enclaves inherit a second such file, so the last amount outlasts the daemon.
A survey adds what these locks show beyond the visible sockets and processes, unless `/proc/meminfo` describes a container instead of the machine.

A further lock names the volume of the enclaves' directory. Before, the enclaves of a stopped daemon of the same volume on one machine counted as another volume's, at three times their tables.
`the_enclaves_of_a_stopped_daemon_take_no_memory_from_its_own_volume` is that test.

A hidden volume is subtracted from the machine only, because its cgroup is unknown. Two names with one tag, at a chance of 1 in a million for hosts of one volume and machine, count as one.

**What cannot be seen.** An earlier release takes no lock, and a volume without a process, as after a reboot, leaves nothing in the kernel. A sandbox with a kernel of its own lists no other's locks.
Take two histories: in one, such a volume is idle or about to start; in the other, an unrelated program has the same resident memory, and will never grow. A daemon reads the same in both, so it admits the same plan, and is wrong in the first.
Resident reservations cannot close the gap: that memory is free from a process's exit to its restart. Refusing whenever such a volume may exist would refuse every volume. `memory_mib` and separate `ports` cover these.

**Tests.** All of `deployment/shared_machine.rs`, `reservations/locks.rs` and `a_charge_counts_only_under_the_limits_that_contain_its_process`.
`a_second_volume_in_another_container_leaves_the_first_one_room` was expected to fail, and passes. Its fixed `/proc/meminfo` now has the real `MemTotal`, and it hides the locks of concurrent tests.
`a_second_volume_in_another_container_leaves_room_for_one_of_an_earlier_release` hides all reservation locks, and is expected to fail.

## After a reboot

**Found by** a model tester, on real processes: a deployment that was created before the first one's daemons were back left 503 MiB reserved on machines with 400 MiB.

**Fourth fix.** The argument above holds only for what the kernel keeps. Each host now also saves its plan in `/var/tmp`, and a survey charges it in full while that volume has no process. The file does not outlive its volume: `down` removes it, and it counts only while the host's state file exists and its address belongs to the machine. A volume on loopback saves none, because a reboot ends it.

**Rejected.** The returning daemon could refuse to start its members. That covers containers too, but punishes the older volume just when it has lost members, and the available memory varies by itself.

**Limits.** A daemon of 0.4.0 saves nothing. Containers see each other's files only with a shared `$RAMVAULT_RESERVATION_DIR` and network. A deployment that was abandoned without `down` keeps its memory until its directory is deleted.

**Tests.** `a_second_volume_leaves_room_for_one_that_has_no_process_after_a_reboot` and `a_volume_whose_directory_is_deleted_reserves_nothing`.
`a_second_volume_leaves_room_for_one_in_another_container_after_a_reboot` is expected to fail. Without a process and without a shared file, the two histories above apply unchanged.
