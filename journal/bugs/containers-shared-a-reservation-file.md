# Containers with one directory path shared a reservation file

Found by a model tester's script for reservations after a reboot, which failed beside other scripts and passed alone. A second volume took the memory of a stopped one.

**Cause.** A saved reservation was named by the path of its host's directory. Containers that share the directory of reservations, and have their hosts at the same path, overwrote and removed each other's files.

**Fix.** The name also has the inode and the creation time of the host's directory. A file counts, and is removed, only where that directory is the one at its path.

**Cost.** A deleted directory leaves a small file that no longer counts.

**Second fix.** A directory that was restored from a backup has another inode, and so reserved nothing until its daemon started. A file now also counts if the state file at its path is of its volume. Two containers' hosts at one path have different volumes, so they stay apart.

**Tests.** `two_directories_at_one_path_keep_separate_files` and `a_second_volume_leaves_room_for_one_whose_directory_is_restored`.
