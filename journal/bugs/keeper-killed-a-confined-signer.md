# The keeper killed a confined signer, and outlived a signer that had forked

**Found by** a model tester, by reading. No release had either.

| case | effect | fix |
|---|---|---|
| The signer's seccomp filter allows threads, and kills the process for any other `clone` | `SIGSYS` in the first attach | A thread with a filter starts no keeper |
| The signer forks without `exec`, and exits | The child had the pipe, so the keeper held the signer's whole memory, with later plaintext too, until the child exited | A `pthread_atfork` handler closes the pipe in the child |

A process cannot ask what its filter would do. The first fix skipped the keeper only beside `no_new_privs`, which a container runtime does not set, but a filter that root installs without that flag still killed the signer. Now any filter rules the keeper out. That costs a signer in a container 0.12 s of its takeover per million loaded sectors.

**Tests.** `a_signer_whose_filter_kills_it_for_a_new_process_keeps_running`, `the_keeper_exits_with_a_signer_whose_forked_child_still_runs`.
