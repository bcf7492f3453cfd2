# A call in a forked child of the signer never ended

A model tester forked a signer, and the child's `write(..).wait()` still blocked after 15 s. Only the volume's thread enforces deadlines, and a child has no such thread.

The driver now compares the process id before it queues an input, and fails a child's call with `System`. That costs one `getpid` per input.
A future that the parent created before the fork still never completed in the child. Each poll now compares a counter that a `pthread_atfork` handler raises. An inherited operation fails as `OutcomeUnknown`, because the parent continues it.

Tests: `calls_in_a_forked_child_fail_at_once` and `futures_from_before_a_fork_fail_in_the_child`.
