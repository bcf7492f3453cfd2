# NBD held a request that had already failed for good

A model tester saw a request with a permanently failed sector wait until `--timeout-seconds`, because its other sectors were on an unavailable home.

## Cause

A failed request [waits for its open sectors](nbd-failed-write-continued-after-its-error.md), and each of those kept retrying. Reads waited too, although they have no effect to settle.

## Fix

The first error of a request ends the retries of its other sectors, and their wait for a permit. A read is answered at once.
A write still waits for the attempts that it has started, up to 5 s. The volume would run an abandoned one, also after a later read.

Tests, on a store in memory: `a_permanent_error_ends_the_retries_of_the_other_sectors_of_its_request`, `a_failed_read_does_not_wait_for_an_open_attempt_of_another_sector` and `a_failed_write_does_not_wait_for_the_permits_of_held_requests`.

## Cost

The abandoned attempts of a read stay open in the volume for up to 5 s without a permit. Many of them can cause `Overloaded`, which the server retries.
A request that has 2,048 sectors held starts no further one, so it meets a later sector's error only after the outage. Without that limit, one long trim would take every permit.
