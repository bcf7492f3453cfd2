# A migration that was given up retired its source later

Found by a model tester of migration. Four members of the source's cache array paused, `migrate` timed out in the retirement, and `status` said active. The operator erased the target, as documented. When the members resumed, the source retired in its favor.
Members kept the request without expiry, and a signer's writer repeated it for ever after its caller's timeout.

A request now expires 3 s after the member's challenge that it carries, as an attach does. A writer asks only while its volume renews the command, which ends with the caller's wait.
An expiry counted from the arrival would not do: a paused member reads the request when it resumes, and a host can delay it. So protocol version 3 adds the challenge to the message. Requests of version 2 still count from their arrival, and members of version 2 [are refused](older-members-retired-for-a-lost-target.md).

A record that was already proposed can still be decided later, because it may have been decided already. So `status` reports no `active` for an array without a quorum, and the runbook gives up only after a signer has attached.

Cost: one more round trip per change. The tests are `the_request_of_a_migration_that_gave_up_retires_nothing` and `a_signer_stops_asking_for_a_retirement_that_has_timed_out`.
