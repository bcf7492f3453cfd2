# A timeout in a migration's target left `wait_erased` open until its deadline

Found by a model tester of migration. One member of the target paused for 7 s. The failed erasure was dropped, nothing woke the caller's operation, and that blocked every cutover.

A failed erasure now goes into a later batch while its caller waits. If the migration ends first, the call fails with a retryable error.
The test is `wait_erased_outlasts_a_timeout_of_the_target`.
