# After `down --force`, a server exits only at a second signal

**Open.** It is the cost of [the rule of the only copy](../only-copy.md). The server's warning names this case.

**Cause.** `down` kills the enclaves. A signer then sees closed connections and refused dials, exactly as after a crash of every enclave and daemon, or behind a firewall that resets them. In the second case its members return, and in the first its memory is the only copy of the whole volume.

| option | why not |
|---|---|
| Exit once no member answers | It drops the only copy on a missing answer |
| The enclaves announce their erasure | They take that order from the host, so it proves no more than a kill. It would let one host end the wait that only the operator may end |
| `down` retires the volume first | It needs the credential and a quorum, and `--force` exists for when those are missing. A signer also keeps its values beside a retired volume that is silent |

## Why no general fix is possible

A server has a credential, addresses and its sockets. Take two histories that agree until one instant. In the first, `down --force` kills every enclave. In the second, a firewall resets every connection and refuses every dial, and four members of a home crash behind it. The server gets the same bytes in both, so it exits in both or in neither, and in the second its memory is the only copy.

Only a message before the kill could separate them. It proves nothing unless it comes from a quorum of enclaves that have wiped their tables, and it cannot reach a server that is paused or cut off. `--force` must work without a quorum and beside such a server, so no message is guaranteed. A file in the operator's directory would reach only a server on that machine.

Stopping the server before `down` avoids the wait.

**Test.** `a_server_exits_at_the_first_signal_after_a_forced_down`, which is expected to fail.
