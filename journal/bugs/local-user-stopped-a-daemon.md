# A local user could stop a daemon

A model tester found the lock by reading. A model found the other three while it fixed that.

| another user's | effect | fix |
|---|---|---|
| socket with the name of the host's lock | The daemon refused to start | It asks the kernel for the socket's owner, and ignores all but its own user, the directory's owner and root |
| listener with an enclave's name and a full backlog | The adoption failed, and with it each request that starts members | The same check |
| FIFO at the path of the votes' stamp in `/dev/shm` | The daemon blocked at its start | One reader for shared directories, which follows no link, never blocks and reads at most 8 KiB |
| reservation in `/var/tmp` whose `state_path` is a FIFO or a device | The daemon blocked, or read without end | It opens no path from another user's file, and counts that file |

The owner comes from `sock_diag`, because `/proc/net/unix` has none, and a datagram socket has no peer credentials. A lock with a random name would need no netlink, but older daemons would not see it.

**Cost.** One dump of the Unix sockets when the lock is held or a connection fails. While another user has the lock's name, only the lock file and the control port exclude a second daemon. Without the kernel's `unix_diag`, every socket counts as before. A user who binds and frees the name in a loop can still make a single start fail, which systemd repeats.

**Tests.** `supervision/other_users.rs` and `a_fifo_at_the_path_of_the_memory_stamp_does_not_block_the_load`.

## Open: ports

Linux gives an unprivileged port to whoever binds it first, and no process can hold one from the boot until its own start. The daemon cannot take another port, because commands and peers know it only from `hosts.toml`. Only root can reserve it, which the manual describes. `a_daemon_starts_although_another_user_has_its_port` is expected to fail.

## Open: forged reservations

Take two histories: another user runs a deployment, or only publishes what one would. A daemon reads the same in both. It must honor the first, or [two volumes overcommit the machine](second-volume-overcommits-memory.md), which can lose arrays.
A list of trusted users does not help either: the reservation of another container shows only in `/proc/locks`, which names no owner for such a lock.

A forgery makes placement and successors refuse, and ends no enclave. `a_forged_reservation_takes_no_memory` is expected to fail.
