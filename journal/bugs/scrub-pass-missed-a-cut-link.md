# A scrub pass counted although a link was cut

**Found by** a model tester of upgrades.

**How it showed.** One host's 3 members of 0.1.0 had a corrupt cell of one sector. Its link to one other host was down for 10 s of the scrub pass. `upgrade` then stopped a fourth member, and the sector was lost.

**Cause.** A scrub gather finishes without sources that it cannot reach, and raises `scrubbed_ranges`. Older members check their tags only when asked. The command checked only that each member answered its own host.

**Fix.** `ArrayPass::record_sessions` restarts the pass while a member has `disconnected_slots`, and when its `dial_count` changes, which 0.1.0 reports too.
Ranges count from 4 s after that, or after the first status, because a dial may be under way. The pass completes 6 s after its last range, because a session outlasts an unanswered request by about 5 s.

**Cost.** 10 s per pass, and a new pass after each lost session.

**Tests.** `a_missing_session_restarts_the_pass`, `a_dial_restarts_the_pass`, `a_dial_just_after_the_last_range_restarts_the_pass` and `a_range_that_finishes_during_a_dial_does_not_count`.

## What remains

Older members do not report which sources answered. If every copy of a request is dropped from a session that stays up, as a hostile host can arrange, the pass counts (`damage_whose_scrub_request_is_dropped_is_reported_before_an_older_member_stops`, expected to fail).
This follows from the code, and was not reproduced with real processes.
