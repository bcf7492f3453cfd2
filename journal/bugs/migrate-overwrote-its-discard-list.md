# `migrate` overwrote the approved list of discarded sectors

Found by a model tester of migration. The documented input of `--discard-sectors` was also the output of a failed attempt. After a second outage, the same command discarded 500 healthy sectors that nobody had approved.
With two lost homes the file alternated between two lists, and the migration never finished.

Each different list now gets a new file, written atomically, and includes the sectors that were passed.
That alone would leave an outdated list under the best-known name, so a generated list is refused once a later one lacks some of its sectors.

The tests are `a_failed_migration_keeps_its_discard_list_and_extends_it_in_a_new_file` and `a_list_is_refused_once_a_later_attempt_needs_fewer_sectors`.
