# The runbook for a lost control key left a layout that nobody could change

Found by a model tester of migration, from a backup of the directory that was one layout generation old. `rotate-key` endorsed only that layout, and no key could verify the hosts' newer one.

When no key of the chain verifies the directory's layout, the rotation now also endorses a newer one of the same volume that more than one failure domain reports.
The test is `a_lost_key_is_replaced_also_from_a_directory_with_an_older_layout`.

## An older layout

A model tester of the runbooks still failed with an old `layout.json`. The failure domains were counted by that file, whose array 0 had since moved to other hosts. The file of an erased volume failed too.

When no key verifies any layout, the one that a majority of the hosts report now comes first, as it did without the file.
The tests are `a_lost_key_is_replaced_also_with_a_layout_from_before_array_0_moved` and `a_lost_key_is_replaced_also_with_the_layout_of_an_erased_volume`.
