# A stale proof got a resumed voter killed

**Found by** a model tester of the hosts.

**How it showed.** A candidate hung, and its daemon paused after it had collected the [proof](replaced-member-got-the-current-voter-killed.md) that the record lists another enclave.
The candidate resumed and became the voter. The daemon resumed and killed it, in 3 of 14 trials.

**Cause.** A candidate can join after any proof. The kill then went by a flag that the monitor thread had not cleared yet. The rule for an enclave that was silent before its successor started had the same mistake.

**Fix.** Before either rule kills an enclave of unknown occupancy, the host writes `Abort` to its control socket. It then checks that the enclave has answered nothing since before the proof, in the socket's buffer too.
An enclave serves its queued requests before its member runs again, and exits at an `Abort` behind a `GetStatus`. So once the check has passed, the enclave exits when it resumes, however late the signal is.
One that has answered earlier ignores the `Abort`, and is not killed.

**Rejected.** An expiry of the proof only shortens the window. Any SIGCONT undoes a SIGSTOP before the proof. Without the kill, a hung enclave would keep its slot's port and block upgrades.

**Not covered.** Released builds refuse `Abort`, so the host also queues a cancellation. They serve one request per iteration, and ignore that one after promising a swap.
Such a candidate can still join and be killed, if its daemon pauses between the last check and the signal. `check_abort_of_old_enclave` of `scripts/check-upgrade` is an expected failure that shows the refusal, but not that race.

**Cost.** A member waits for its host's queued requests, at most 256. A hung enclave of unknown occupancy with more than 126 unanswered requests is not killed, or a shared one with more than 1,022.
The repeated order to raise `min_release` could queue that many, so only one per member is now outstanding (`a_hung_enclave_is_killed_after_many_orders_to_raise_min_release`).
Each move of a peer still queues one request per member (`a_hung_enclave_is_killed_after_many_moves_of_its_peers`, which is expected to fail). The host would have to withhold the requests beyond one batch, and put `Abort` and the cancellation ahead of them. That was not built.

**Tests.** `a_hung_enclave_that_answers_after_the_proof_is_not_killed` and `a_hung_enclave_is_not_killed_if_its_next_batch_would_omit_the_abort`, which fail without the check,
`a_hung_enclave_has_an_abort_queued_before_it_is_killed` and `obeys_an_abort_only_behind_an_unanswered_status_request`.
