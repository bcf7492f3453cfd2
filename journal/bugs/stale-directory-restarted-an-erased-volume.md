# A second directory started an erased volume again

Found by a model tester of the operator's tools. After `down`, `assign-standbys` or a refused `move` in a copy of the directory started blank enclaves of the erased volume, which blocked `create`.

A ballot carries its base layout, and a host without one takes it, which is how hosts recover from lost state files.

## The first fix

A command starts no ballot if hosts answer and none has a layout or an enclave. A model tester of the runbooks passed that check with a `move` that ran during `down`. So does any command while one host has missed `down`.

## Fix

Only the host can tell an erasure from a lost file. It now saves the ids of the last 64 volumes that it has erased, and takes none of them from a command.

Cost: a host that an incomplete `down` erased returns to a surviving volume only by a restart of its daemon, and no longer by a command. A host that is reinstalled after `down` has no such list, so only the first fix covers it.

The tests are `a_stale_layout_file_does_not_restart_an_erased_volume`, `a_command_does_not_restart_an_erased_volume_that_one_host_still_reports` and `a_host_that_down_erased_alone_rejoins_after_a_restart`.
