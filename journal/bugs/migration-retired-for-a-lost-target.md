# `migrate` retired an intact source after the target had lost a home

Found by a model tester of freshness. The target lost a home after its sectors were verified, while the command waited for another. Only the online migration checked the homes again.

Both now read every home of the target before the retirement, and keep doing so until it commits. If that fails, the request is withdrawn and expires.
A target that exceeds its fault limit in the last seconds before the commit still loses those sectors, as it would a moment after the activation. No check can close that, because the two volumes share no commit.

The tests are `a_home_that_the_target_loses_after_its_verification_stops_the_retirement` and `a_target_that_fails_during_a_stalled_retirement_ends_the_request`.
