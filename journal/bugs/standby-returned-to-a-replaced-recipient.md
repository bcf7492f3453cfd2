# A standby returned to a destroyed backup key

**Found by** a model tester, on real processes.

**Schedule.** The operator restarts the signer with a new recipient, and destroys the old identity, as the guide said. A standby still has the old recipient, and takes over.

**Effect.** It started a chain that nobody could decrypt, and its retention deleted every other. The status stayed restorable.

**Cause.** Any other recipient started a new chain, and retention ignored recipients.

**Fix.** Each manifest lists the hashes of the recipients that were replaced. A signer that has one refuses to start, a waiting standby exits, and a running loop fails at each interval. Retention keeps the newest chain of each recipient.

**Cost.** That chain stays until the operator deletes it. Only `export` can return to an earlier recipient.

**Tests.** `the_loop_never_returns_to_a_replaced_recipient`, `a_signer_with_a_replaced_recipient_is_refused`, and `retention_keeps_the_newest_chain_of_each_recipient`.
