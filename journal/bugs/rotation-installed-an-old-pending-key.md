# `rotate-key` installed the key of an earlier, refused rotation

Found by a model tester of migration. A refused rotation keeps its new key in `keys/rotation.json`, and the next command only completed it. A copy of the directory from in between then erased the volume.

The command now completes the pending rotation, and replaces those keys again. Dropping it instead is unsafe, because a host that is down may have committed it. The file's mode is now checked like any key's.

The test is `the_key_of_a_refused_rotation_is_retired_by_the_next_one`. `of_concurrent_rotations_one_key_controls_every_host` and `a_rotation_without_a_majority_changes_nothing_and_blocks_no_later_one` still require the exact generation, and now count one more after a pending rotation.
