# `serve` kept the volume, and blocked its standby, behind three unbounded waits

Model testers found each on real processes.

| trigger | cause | fix |
|---|---|---|
| A `wait_erased` with a long timeout, beside a paused member. The exit took over 70 s | `close` waited for an operation whose deadline the client had chosen | `close_with_timeout` times the open operations out after 1 s |
| A hung backup disk. The standby still waited after 90 s | It joined the backup thread without a timeout | The last backup gets 20 s, and the exit status is then 1 |
| A full standard error. The standby attached, and never served | It printed "Serving" on the thread that serves and handles signals | Another thread prints it. The process exits at most 2 s after the close, whatever it has yet to print |

`nbd` had the last of these too. Only the wait for [the only copy](../only-copy.md) has no limit.

**Cost.** A last increment that takes over 20 s is abandoned. The next signer's first backup has those writes.

**Tests.** `a_close_with_a_timeout_ends_an_operation_with_a_distant_deadline`, `a_hung_backup_disk_does_not_keep_serve_attached` and `a_server_whose_standard_error_is_full_serves_and_exits`.
