# A test's daemon lost its port to another test (fixed)

`a_paused_enclave_is_adopted_and_not_duplicated` timed out once in a whole run. My guess was a product bug: that adoption had missed a line of `/proc/net/unix`. It was wrong, and the cause was in the test's standard error: `cannot listen on 127.0.0.1:33015: Address already in use`.

`up` lets the kernel choose a local cluster's control port. The test restarts that daemon eleven times, and in one of the gaps the kernel gave the port to another of the 17 concurrent tests. A deployment's daemons have fixed ports.

| option | result |
|---|---|
| The fixture reserves the port | Linux refuses a reservation while the daemon listens, so a gap remains. It cures only this resource |
| **Each process test has its own network and PID namespaces** | No port, abstract socket, drain file or process is shared, and an interrupted test leaks nothing. The limits and the timing of the tests are unchanged |

A failed test now also prints its cluster's status and its hosts' logs, which were deleted with its directory before.
