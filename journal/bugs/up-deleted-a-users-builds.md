# The first `up` deleted an unrelated `builds` directory

Found by a model tester of migration. The cleanup of a dead volume removed the whole tree.

It now removes only `builds/HASH/ramvault-enclave`, and the directories that this empties. The same search found that `up` replaced an unrelated `addresses.json`, which it now refuses, and emptied a file named `lock`, which it now only opens.

The test is `up_and_down_remove_no_file_of_the_user`.
