# A stale saved reservation counted for good

**Found by** a model tester, by reading.

**How it showed.** It was not run on real processes. After a host was renamed, or its `--dir` was spelled differently, the earlier file stayed in `/var/tmp`. Once its volume was erased, it took memory from every later one, and no error named it.

**Cause.** The file's name is a hash of the path of the host's state file, and a daemon updated only the file of its current path.

**Fix.** Each save also removes the files of the same host under another spelling, and those of hosts of the same cluster directory that `hosts.toml` no longer lists. A host reports up to four files that lower its memory. A refused `create` and a refused claim name them.

**Limits.** A renamed host with a new cluster directory leaves its file until the old directory is deleted. The planners of `move` and `create --hosts-from` do not name files.

**Cost.** One listing of the directory per save, which happens hourly or when the plan changes.

**Tests.** `a_save_removes_the_files_of_another_spelling_and_of_an_unlisted_host` and `a_refusal_names_the_file_of_a_saved_reservation`.
