# A new server hung on the socket of a hung one

Found by a model tester. Over 128 clients had filled the backlog of a paused `serve`. Its replacement on the same path printed nothing, and ignored SIGTERM. `nbd` did the same.

**Cause.** The test for a stale socket was a blocking `connect`, which waits while the backlog is full.

**Fix.** It does not block, and a full backlog counts as a listening server.

**Test.** `a_server_with_a_full_backlog_counts_as_listening`.
