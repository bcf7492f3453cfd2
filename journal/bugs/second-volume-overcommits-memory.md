# A second volume counted the first one's reserved memory as free

**Found by** a model tester, by reading.

**How it showed.** Reproduced with a fixed `/proc/meminfo`: a second volume was created in the memory that the first needs for its spares. If both then fill their spares or standbys, the kernel kills enclaves, possibly on several machines at once.

**Cause.** A daemon reported the machine's available memory. Another daemon's [written tables](second-volume-took-unwritten-tables.md) are resident and so were counted, but its spares and free standbys were not.

**Fix.** Each daemon publishes that amount in the name of an abstract socket, and subtracts other volumes' amounts from the memory that it reports for placement.

**Cost.** A local user can forge a reservation, which makes placement refuse or choose a lower spare limit.

**What remains.** A daemon that is stopped, older or in another network namespace is not seen, and neither is a `create` that runs at the same time. Two volumes under one cgroup limit are compared only with the machine's memory. `memory_mib` covers these.
Making the reservations resident would too, but would triple the memory of every idle volume.

**Test.** `a_second_volume_on_a_machine_leaves_the_first_one_room_for_its_spares`.
