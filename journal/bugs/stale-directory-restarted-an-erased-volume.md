# A second directory started an erased volume again

Found by a model tester of the operator's tools. After `down`, `assign-standbys` or a refused `move` in a copy of the directory started blank enclaves of the erased volume, which blocked `create`.

A ballot carries its base layout, and a host without one takes it, which is how hosts recover from lost state files. A command now starts no ballot if hosts answer and none has a layout or an enclave.

The test is `a_stale_layout_file_does_not_restart_an_erased_volume`.
