# Placement ignored the service's memory limit

Found with a mock of the cgroup tree that systemd builds for `MemoryMax`.

The host read only the root cgroup, so `create` placed 642 MiB of tables under a limit of 256 MiB. The enclave's own check read the whole path, but compared each table alone with the limit.

Both now take the least unused limit of all enclosing cgroups. `sysinfo` has a per-process query, but its source shows that it returns nothing when the process's own cgroup or an ancestor lacks the memory files,
as the leaf of a delegated service does. It would also have entered the measured binary. The test is `nested_cgroup_limit`.
