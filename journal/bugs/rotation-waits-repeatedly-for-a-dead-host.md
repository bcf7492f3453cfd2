# `rotate-key` waits for a dead host in every step

Open.

**Found by** a model tester of the operator's commands. With one of 7 machines off, the command took 70 to 85 s without output, and the other hosts accepted the old key for the first 40 s. With every host running it took 0.1 s.

**Cause.** About 14 sequential broadcasts each wait `ROTATION_TIMEOUT`, 5 s, for the same silent host.

**No fix was tried.** Skipping a host after its first timeout changes which claims and layouts a rotation sees, and those keep the keys from forking.

**Test.** `a_rotation_does_not_wait_for_a_silent_host_in_every_step` counts the connections before the commit, and is expected to fail.
