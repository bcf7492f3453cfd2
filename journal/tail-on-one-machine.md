# The update's tail on one machine

**Problem.** A plain Tokio program's worst second had a p99 of 20 to 23 ms, and runs with a kill had calls of 76 to 113 ms.

Throwaway probes logged each call above 6 ms, and each loop iteration above 2 ms of the signer's threads and the lanes, with its CPU time, page faults and context switches.
The machines were VMs with 32 AMD EPYC vCPUs, with 3 million sectors in 64 homes at 20,000 updates/s.

## The slowest call

It was no effect of the kill. A call of 91 ms came during the background load, while seven home threads slept for 67 ms each. The body pool mapped blocks and started threads under its lock.

## The worst second

It was the first, and only after the same process had closed a loaded volume. glibc merges an arena's small free blocks at its next large allocation. With a `malloc_trim` at the close, that second's p99 was 5.5 and 5.4 ms instead of 11 and 27.
