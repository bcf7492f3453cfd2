# An upgrade discarded the shards of a briefly paused voter

**Found by** a model tester of the fixes to planned work.

**How it showed.** A member that was paused for 3 s during `upgrade` left without a successor when it resumed, and its slot was down for a whole refill.

**Cause.** The command plans a successor on the same host only for a member that answers as a voter.

**Fix.** None; the bug is open. The member still leaves only with its array's margin.

**Failed attempt.** Planning a successor for every running enclave that does not answer fixed this case. But that successor takes the slot of a member that stays paused, with no margin, and `failed_upgrade_restarts_member_later` and `an_upgrade_waits_for_all_voters_and_refuses_a_wrong_build` failed. It was reverted. A fix must make the host start the successor only once the member answers again.

**Test.** `a_voter_that_resumes_during_an_upgrade_waits_for_its_successor`, which is expected to fail.
