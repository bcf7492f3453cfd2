# `up` took a killed host for a running one

**Found by** `up_replaces_a_cluster_whose_processes_are_all_dead`, once, on a loaded machine.

**How it showed.** After SIGKILL to the host and every enclave, `up` said that a cluster is already running.

**Cause.** A process keeps its locks and sockets until its last thread has ended. The main thread is a zombie before that, so `ps` and the test took the process for gone. A thread that is held in its exit reproduces the message. What delayed the thread in that run is not known; an `fsync` of the host's state would fit. A child between `fork` and `exec` holds the locks too.

`ramvault host` refused in the same way. And beside an enclave that was still exiting, `up` would have reported that the volume is kept.

**Fix.** While the locks are held and `/proc/locks` names no live holder, `up` and `host` wait for up to 30 s. Only the locks then decide, as before. `up` also waits for enclaves that are exiting.

The tests' `is_running` now counts every thread. Their SIGSTOP had a [similar gap](pause-returned-before-the-stop.md), and now returns once no thread runs.

**Test.** `up_waits_for_killed_processes_to_finish_their_exit`.
