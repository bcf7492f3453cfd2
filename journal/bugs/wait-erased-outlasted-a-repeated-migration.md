# The end of a repeated migration let `wait_erased` skip the first attempt's copy

**Found by** a model tester of [the previous fix](queued-wait-erased-skipped-the-target.md), on real processes.

**How it showed.** A first `migrate_to` copied, and failed because the target was paused. The second ended in its probe, by a timeout or by `close`. All 20 open `wait_erased` calls returned `Ok`, although the target had erased nothing.

**Cause.** A call waited if this or an earlier attempt might have copied, but the end of the export failed it only if this one had.

**Fix.** Both use `Export::may_have_copy`.

**Test.** `the_end_of_an_export_fails_a_wait_erased_that_waits_for_an_earlier_attempts_copy`, which fails without the fix.

**Cost.** A first migration that is refused in its probe also fails the open `wait_erased` calls, which can be repeated.
