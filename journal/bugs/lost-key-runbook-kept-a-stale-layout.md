# The runbook for a lost control key left a layout that nobody could change

Found by a model tester of migration, from a backup of the directory that was one layout generation old. `rotate-key` endorsed only that layout, and no key could verify the hosts' newer one.

When no key of the chain verifies the directory's layout, the rotation now also endorses a newer one of the same volume that more than one failure domain reports.
The test is `a_lost_key_is_replaced_also_from_a_directory_with_an_older_layout`.
