# The NBD server answered long after its timeout

A model tester of the connectors once saw an answer after 40 s with `--timeout-seconds 10`. A request that had waited behind others still made one attempt, so each added an `operation_timeout` for those behind it.

A request now fails without an attempt if another one has timed out since its own timeout passed.

Test: `requests_that_have_expired_behind_a_failed_one_make_no_attempt`.
