# The NBD server answered long after its timeout

A model tester of the connectors once saw an answer after 40 s with `--timeout-seconds 10`. A request that had waited behind others still made one attempt, so each added an `operation_timeout` for those behind it.

A request now fails without an attempt if another one has timed out since its own timeout passed.

Test: `requests_that_have_expired_behind_a_failed_one_make_no_attempt`.

## With a timeout of 0

A model tester found that the fix took `--timeout-seconds 0` for a permanent error, which expires no other request. The last of 200 overlapping writes got its reply after 25 s.
A request that has been queued for 1 s now expires there too. Without that second, one failure would fail every queued request, also those of healthy homes.

Test: `queued_requests_expire_with_a_timeout_of_zero`.
