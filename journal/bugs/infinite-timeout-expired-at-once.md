# An infinite timeout expired at once

Found by a model tester. With `timeout=math.inf`, every Python call failed immediately.

**Cause.** gRPC's conversion of the deadline overflows, and yields one that has passed.

**Fix.** The package limits a timeout to a year.

**Test.** `test_an_infinite_timeout_does_not_expire`.
