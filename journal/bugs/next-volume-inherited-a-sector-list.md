# The next volume inherited `uncopied-sectors.txt`

**Found by** a model tester, on real processes.

**How it showed.** `down` left the list. The next target in that directory wrote its own as `uncopied-sectors.2.txt`, so the documented command named the sectors of another migration.

**Cause.** The command named that file itself, and the host crate had two lists of a volume's files, neither with it.

**Fix.** `ClusterDirectory::list_volume_paths` is the only list. `down`, `up` and `create` remove all of it.

**Test.** `a_failed_migration_keeps_its_discard_list_and_extends_it_in_a_new_file` allows only named files after `down`, so it also fails for a new one.
