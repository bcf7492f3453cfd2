# A second signal made `bench` leave enclaves paused

Found by a model tester of the connectors. `timeout` forwards one signal twice, and `bench` exited at the second without resuming 3 members of every array.

With `--fault`, no signal now exits before the fault has ended. The test is `a_second_signal_leaves_no_enclave_paused`.
