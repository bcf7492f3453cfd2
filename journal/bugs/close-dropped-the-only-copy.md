# `close` and SIGTERM dropped the only copy, and reported success

A model tester stopped a signer while `status` showed a recoverable home. It exited with 0 and no message, and 2,048 of 2,048 sectors were lost.

**Cause.** A close waited only for the rewrite that follows `recover`. The example signer had no signal handler, and skipped the close after an error.

**Fix.** A close waits for [the only copy](../only-copy.md). The servers and the example signer log why, and a second signal forces the exit with status 1.

**Cost.** One round trip, and no limit during an outage.

**Tests.** `a_close_waits_for_a_home_that_nobody_has_asked_until_that_is_restored`, and on real processes `a_close_before_the_recovery_waits_and_restores_the_home`, `a_signal_ends_a_server_only_after_the_recovery`, `a_second_signal_ends_serve_and_reports_the_only_copy` and `a_signal_ends_the_example_signer_only_after_the_cache_array_has_answered`.
