# `migrate_to` failed for a target with more homes than `max_open_operations`

Found by a model tester's reading of the code. The check before the retirement read all homes at once, and was refused as overloaded. It now reads one window at a time.

`an_online_migration_checks_more_homes_than_max_open_operations` failed before.
