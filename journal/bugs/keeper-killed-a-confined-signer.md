# The keeper killed a confined signer, and outlived a signer that had forked

**Found by** a model tester, by reading. No release had either.

| case | effect | fix |
|---|---|---|
| The signer's seccomp filter allows threads, and kills the process for any other `clone` | `SIGSYS` in the first attach | A thread with a filter and `no_new_privs` starts no keeper |
| The signer forks without `exec`, and exits | The child had the pipe, so the keeper held the signer's whole memory, with later plaintext too, until the child exited | A `pthread_atfork` handler closes the pipe in the child |

A process cannot ask what its filter would do. Skipping the keeper under every filter would also skip it in a container with the default filter, which permits the `clone`. An unprivileged program needs `no_new_privs` to install a filter, and a container runtime does not, so that flag separates most cases. A container that sets both gets the slower takeover. A filter that root installs without the flag can still kill the signer.

**Tests.** `a_signer_whose_filter_kills_it_for_a_new_process_keeps_running`, `the_keeper_exits_with_a_signer_whose_forked_child_still_runs`.
