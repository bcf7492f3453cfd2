# The body pool stalled the cold reads during the load

Found in runs with a kill, whose slowest call took 76 to 113 ms. A [probe](../tail-on-one-machine.md) then caught one of 91 ms before any kill: seven home threads slept for 67 ms, each once and without CPU time. The earlier runs fit, because their worst second's p99 stayed under 8 ms, so only cold reads can have waited. Release 0.4.0 has the same code.

**Cause.** For each block of 32 MiB, the pool started and joined a thread under its lock, and both need the lock of the address space. The kernel also merged each new block with its neighbor. A merge holds that lock while it waits for the neighbor's page fault, which can take a hypervisor tens of milliseconds. The lock's holder is inferred, and was not traced.

**Fix.** The prefault threads last, and a gap keeps the blocks apart. The stall has not been seen since, but it had occurred in only one of 21 probed loads.

**Cost.** Four sleeping threads, and for each block 2 MiB of address space and two of the kernel's memory areas.

**Test.** `no_two_blocks_share_a_memory_area_of_the_kernel`.
