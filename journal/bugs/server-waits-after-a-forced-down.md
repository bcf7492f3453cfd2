# After `down --force`, a server exits only at a second signal

**Open.** It is the cost of [the rule of the only copy](../only-copy.md). The server's warning names this case.

**Cause.** `down` kills the enclaves. A signer then sees closed connections and refused dials, exactly as after a crash of every enclave and daemon, or behind a firewall that resets them. In the second case its members return, and in the first its memory is the only copy of the whole volume.

| option | why not |
|---|---|
| Exit once no member answers | It drops the only copy on a missing answer |
| The enclaves announce their erasure | They take that order from the host, so it proves no more than a kill. It would let one host end the wait that only the operator may end |
| `down` retires the volume first | It needs the credential and a quorum, and `--force` exists for when those are missing. A signer also keeps its values beside a retired volume that is silent |

These were argued, and none was built. Stopping the server before `down` avoids the wait.

**Test.** `a_server_exits_at_the_first_signal_after_a_forced_down`, which is expected to fail.
