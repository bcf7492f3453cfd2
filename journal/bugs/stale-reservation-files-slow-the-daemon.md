# Stale reservation files slow the daemon

**Open.** Two model testers found it. Their scripts had deleted about 1,500 host directories, all at the same few paths, without `down`.
`create` on 13 hosts then took 25 to 57 s instead of 1.4, and an upgrade 24 s instead of 5.

A daemon reads every `ramvault-reservation-*` file in each survey and save. If the file's path exists but is another directory, it also loads that directory's layout, to recognize a restored one. No test shows it, because it is only a matter of time.

The daemon cannot delete those files: one may belong to another container, which has its own directory at the same path. Loading each layout once per survey would remove most of the cost, and was not tried.
