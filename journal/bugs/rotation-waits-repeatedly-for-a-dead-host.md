# `rotate-key` waited for a dead host in every step

**Found by** a model tester of the operator's commands. With one of 7 machines off, the command took 70 to 85 s without output, and the other hosts accepted the old key for the first 40 s. With every host running it took 0.1 s.

**Cause.** About 14 sequential broadcasts each wait `ROTATION_TIMEOUT`, 5 s, for the same silent host.

**Fix.** A host that leaves the first request unanswered is left out until the last. That was first feared to change which claims a rotation sees. But no step takes a missing answer for consent, so the run equals one in which that machine stays off.

**Test.** `a_rotation_does_not_wait_for_a_silent_host_in_every_step` counts the connections before the commit.
