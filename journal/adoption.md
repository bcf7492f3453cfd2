# Enclaves that outlive their host

## Problem

An enclave exited when its standard input closed, so every end of `ramvault host` erased that machine's shards. A SIGHUP did it, and so did
[a long line at the metrics port](bugs/metrics-request-exhausted-the-host.md). On a local cluster, that was the volume.
Restarts also ran on two threads per enclave, so [one panic ended them](bugs/failed-log-write-ended-restarts.md) while the host looked alive.

## Decisions

The alternatives were rejected on paper, not measured.

| question | chosen | rejected |
|---|---|---|
| Finding enclaves | Abstract Unix sockets, listed in `/proc/net/unix`. A name exists exactly as long as its process. | Socket or pid files can be deleted, and need disk space. systemd's descriptor store does not cover `up`. |
| Identifying a host | A hash of the directory's path and the host's name. | The platform key, which two clusters may share. The control address, which an operator may edit. The price is that a moved directory finds no enclave. |
| Knowing what one runs | The socket's name holds the slot, release, port and a hash of the build and address. | Asking the enclave fails while it is paused, and the state file may be gone. |
| Access | Both ends compare `SO_PEERCRED` with their own user. The name ends in random bytes, so nobody can take it first. | An abstract socket has no permissions. |
| Signals | A pidfd. It names the enclave if the connection is still open after `pidfd_open`. | `SO_PEERPIDFD` needs Linux 6.5. |
| An enclave that boots while its host dies | It exits unless it has an array. The host assigns it only after it has bound its name, so every survivor can be found. | A scan could miss it, and it would keep the port. |
| The log after an adoption | The host sends a new pipe with its first request. The enclave polls it before each line, and drops the line if it is full. | `O_NONBLOCK` also changes a shared terminal. Log lines on the control socket would miss panics. |
| Threads | One watches all enclaves with epoll, and one starts them. Both run again after a panic. | A thread per enclave or retry cannot start under a task limit. |
| A deleted build | The host keeps the file open, and writes it back. Otherwise it takes the installed binary or another host's copy. | Executing a sealed memfd needs no disk, but costs 31 MB per build, renames the process, and fails under `vm.memfd_noexec`. |
| Tests, the demo and chaos | Their enclaves are never given a name, so they still exit with the process. | Cleanup code does not run after SIGKILL. |
| The OOM killer | The host asks for -999 and gives enclaves 0. Without the privilege, they get its score plus 1. | -1000 would let a leaking host kill every enclave. A large score for enclaves would offer shards before other programs. |

## Measured

845 enclaves and 65,536 sectors, on 32 vCPUs at a load average of 96 to 115. The builds alternated, three runs each. The new one is a development build,
and has the other changes of its release too.

| | 0.1.0 | with adoption |
|---|---|---|
| Threads of the host | 1,699 | 9 |
| Its resident memory | 222 to 224 MB | 38 to 44 MB |
| Its descriptors | 2,544 | 3,398 |
| `up` | 6.0, 6.7, 2.0 s | 7.7, 8.0, 4.9 s |
| `status` | 101 to 163 ms | 81 to 108 ms |
| Healthy after 195 kills | 3.0, 3.0, 3.0 s | 4.5, 3.0, 2.9 s |
| Healthy after SIGKILL of the host, from its new start | never | 0.38 to 0.49 s, with no restart |

`up` is slower. The likely cause, which was not isolated, is that `setsid` and the OOM score need `fork` instead of `posix_spawn`. The enclave cannot set
the score itself if it is of 0.1.0, and the host cannot set it later, because a non-dumpable process's `/proc` files belong to root.

One starter thread also replaces the [limit of one start per 4 cores](supervisor.md#two-restart-limits). The recovery on 2 cores was not measured again.

## Wrong guesses

- A missing build first counted as a failed start. Four failures take 200 ms, so commands reported a crash loop and stopped while the download was running.
  A slot now waits for its build, and reports it after 10 s.
- Keeping only the newest control connection looked simplest. But a search for enclaves connects too, and would displace the host at a paused enclave.
  An enclave serves up to 8, oldest first, and accepts one only when the others are idle, so closed ones never count.
- A request to leave was first written at once. A paused enclave found it when it resumed, after a later layout had cancelled it. The array still checked the margin, so nothing could be lost,
  but a member left for no reason. The host now sends it only right after the enclave has answered a status request.
