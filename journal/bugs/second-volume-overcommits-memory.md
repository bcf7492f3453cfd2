# Open: a second volume counts the first one's reserved memory as free

**Found by** a model tester, by reading.

**How it showed.** Reproduced with a fixed `/proc/meminfo`: a second volume was created in the memory that the first needs for its spares. If both then fill their spares or standbys, the kernel kills enclaves, possibly on several machines at once.

**Cause.** A daemon reports the machine's available memory. Another daemon's tables are resident and so are counted, but its spares and free standbys are not.

**Fix.** None. `memory_mib` divides a machine between volumes. No fix was built. On paper, daemons could publish their reservations in abstract socket names, but any local user could forge one, and containers would hide them.
Making the reservations resident would triple the memory of every idle volume.

**Test.** `a_second_volume_on_a_machine_leaves_the_first_one_room_for_its_spares` is expected to fail.
