# An upgrade test relied on slow members

**Found by** the test suite, at ten runnable threads per CPU. The product was right.

**Cause.** `members_that_rejoin_between_the_status_and_the_layout_are_still_upgraded` interrupted its first upgrade with a timeout of zero. That ends the command only if a status finds a member that has yet to vote. The starved command found none, and upgraded all 26.

**Fix.** The test unwinds from the progress callback after the first round. So do two tests of `planned_work` that had the same race.
