# An adopted enclave that hung during an assignment is never killed

**Open. Found by** a model tester, once in about 300 rounds of planned work with random kills, pauses and daemon restarts.

**Schedule.** A shared successor is paused while it handles an `Assign`, and its daemon restarts. It had published two of its members, and no count, because it withdraws the count for the duration of each `Assign`.

**Effect.** The host has a proof for both known members, but may not kill an enclave with a member that it does not know. The enclave keeps the spare address, so the host replaces no other enclave, and `upgrade` times out. The old enclave keeps voting, and no shard is lost. Killing the paused process ends it.

**Not tried.** The enclave could publish a member and the new count before its lane gets it. The host would then always know a superset of the members.

**Test.** None: no test can yet pause an enclave inside one request.
