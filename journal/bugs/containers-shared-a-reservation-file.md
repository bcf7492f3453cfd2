# Containers with one directory path shared a reservation file

Found by a model tester's script for reservations after a reboot, which failed beside other scripts and passed alone. A second volume took the memory of a stopped one.

**Cause.** A saved reservation was named by the path of its host's directory. Containers that share the directory of reservations, and have their hosts at the same path, overwrote and removed each other's files.

**Fix.** The name also has the inode and the creation time of the host's directory. A file counts, and is removed, only where that directory is the one at its path.

**Cost.** A directory that is restored from a backup reserves nothing until its daemon starts. A deleted directory leaves a small file that no longer counts.

**Test.** `two_directories_at_one_path_keep_separate_files`.
