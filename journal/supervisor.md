# Supervising 845 processes

## Problem

A killed enclave must return at once at the same address, `status` must answer in 2 s with any processes paused, and an idle cluster must use almost no CPU.

[Adoption](adoption.md) later replaced the threads per enclave and the start locks of this entry.

## Decisions

The alternatives were rejected on paper, not measured.

| question | chosen | rejected |
|---|---|---|
| Keeping the port | The host holds a bound, non-listening `SO_REUSEADDR` socket. The kernel then never picks that port for one of the mesh's 5,000 outgoing connections. | Rebinding with retries can fail for as long as such a connection lives. Passing a listener would make dialers wait in a dead enclave's backlog. |
| Talking to enclaves | Non-blocking writes, and a thread per enclave that reads responses. At most one status request is outstanding. | A blocking call holds a lock while an enclave is paused, and loses address updates that time out. |
| Measuring the binary | Hash a private copy, and execute that. | `/proc/PID/exe` is unreadable once the enclave is non-dumpable. Running the installed file would break every restart after a package update. |
| Backoff | Only after more than 3 consecutive exits within 2 s of the start. SIGKILL resets the count. | Counting kills would delay recovery exactly when a fault repeats. |
| Descriptors | Raise the soft limit to the hard limit. | Three per enclave cannot fit in 1,024. |
| CPU accounting | Each process's CPU clock, read once more from its zombie. | `/proc/PID/stat` has 10 ms ticks, and an idle enclave uses less than one in a measurement. |

## Measured

64 arrays and 3 million sectors, development build, on a 32-vCPU VM that other jobs kept busy (load average 100 to 325). One run each.

| | |
|---|---|
| `up`, 832 enclaves, soft limit 1,024 | 4.5 s |
| `up`, 845 enclaves | 1.7 s |
| `status` | 0.08 s |
| `status` with 195 or all 845 enclaves paused | 1.06 s, 1.04 s |
| `status` with the host process paused | 1.71 s |
| `read`, including attach; with 3 of every array paused | 0.32 s; 1.26 s |
| `read` refused, with 4 cache members lost; with all paused | 4.1 s; 5.1 s |
| `down` | 0.3 s |
| Host process | 70 MB resident, 2,542 descriptors |
| Idle CPU of the host and 832 enclaves, over 5 s | 0.05 cores |

With 3 enclaves of every array killed, 12 arrays were healthy after 3.6 s, which is the refill's pacing. Two runs on 64 arrays took 15 s and 11 s, at load averages above 120.

A release build (`tests/full_size.rs`, 845 enclaves) was up in 2.1 s and idled at 0.025 cores. Its largest empty enclave had 6.0 MB resident, shared code included.

## Status during a mass restart

With 845 enclaves on 4 contended cores (load average 110 to 310), the first `status` after 195 kills finds the host silent, and shows every member as unreachable.
The command still ends in 1.7 s, and a later one is right within 4 s. It also happened once in three runs on 32 contended cores. Timestamps put 1.7 to 1.8 s in the loop that sends the requests, against 0.03 s at rest.

| attempt | first status timed out |
|---|---|
| Limit the wait for each slot's lock to 100 ms (kept) | 3 of 3 |
| And nice -15 for the status thread | 5 of 5 |
| And no blocking on an enclave's lock | 3 of 4; without the nice value, 4 of 4 |
| Without the nice value, and with a deadline on the sending loop | 4 of 4 |

The locks were a wrong guess. With 845 enclaves on 2 cores, about 90 restarting threads were queued on the host's `mmap_lock`, and the status thread then got too little CPU.

| variant | silent answers during the recovery |
|---|---|
| before | the first 3 to 5, in all 4 rounds |
| one restart at a time per 4 cores | the first 2, in 1 round |
| and nice -15 for the control listener and status requests | 0 of 10 |

The nice value needs a privilege, so an unprivileged host can still be silent.

## Two restart limits

The turns, 40 ms apart, came after the locks, so they might have made the locks redundant. They did not. With 845 enclaves on 2 cores, `status` ran in a loop from 195 kills until the cluster was healthy.
The two builds alternated, with 6 rounds each:

| variant | rounds with a silent host | silent answers | slowest `status` | healthy after |
|---|---|---|---|---|
| turns and locks | 0 | 0 of 50 | 1.3 to 1.5 s | 7.0 to 9.2 s |
| turns only | 5 | 8 of 57 | 1.4 to 1.8 s | 7.3 to 11.3 s |

On saturated CPUs a start outlasts its turn, so the starts pile up again. The locks alone were [the state in which commits stalled](latency-during-faults.md): on idle CPUs they delay nothing.
One limits the rate and the other the concurrency, so both stay, in one `RestartLimiter`. A single queue whose turn lasts until its starts have finished could do both. It was not built, because it needs more code to keep an array's members together.
