# An adopted enclave that hung during an assignment is never killed

**Found by** a model tester, once in about 300 rounds of planned work with random kills, pauses and daemon restarts.

**Schedule.** A shared successor is paused while it handles an `Assign`, and its daemon restarts. It had published two of its members, and no count, because it withdraws the count for the duration of each `Assign`.

**Effect.** The host has a proof for both known members, but may not kill an enclave with a member that it does not know. The enclave keeps the spare address, so the host replaces no other enclave, and `upgrade` times out. The old enclave keeps voting, and no shard is lost. Killing the paused process ends it.

**Fix.** The enclave publishes a member before its lane gets it, so the host knows a superset of the members. It binds the new summary before it changes the members' names, and closes the old one afterwards.
Two counts at once would be ambiguous: a listing that skips one of `n + 1` names matches the count `n`. So the summary is now a digest of the array ids, which matches only that set.

**Test.** `a_host_finds_all_members_while_one_is_being_assigned` looks at the sockets from inside the assignment. No process test can pause an enclave there.
