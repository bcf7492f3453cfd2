# Stale reservation files slowed the daemon

**Found by** two model testers. Their scripts had deleted about 1,500 host directories, all at the same few paths, without `down`.
`create` on 13 hosts then took 25 to 57 s instead of 1.4, and an upgrade 24 s instead of 5.

**Cause.** A daemon reads every `ramvault-reservation-*` file in each survey and save. If the file's path exists but is another directory, it also loaded that directory's layout, to recognize a restored one. It did so once per file.

**Fix.** One pass loads each path's layout once.

The daemon cannot delete those files: one may belong to another container, which has its own directory at the same path. So each still costs the reading of about 200 bytes per pass.

**Test.** `the_files_of_deleted_directories_cost_one_load_of_the_layout`.
