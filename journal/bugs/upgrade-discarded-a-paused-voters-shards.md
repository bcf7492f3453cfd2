# An upgrade discarded the shards of a briefly paused voter

**Found by** a model tester of the fixes to planned work.

**How it showed.** A member that was paused for 3 s during `upgrade` left without a successor when it resumed, and its slot was down for a whole refill.

**Cause.** The command planned a successor on the same host only for a member that answers as a voter.

**Fix.** The command also plans one for an enclave that runs and does not answer. The host starts it once the member answers, or has been silent for long enough to count as hung. An earlier daemon starts it at once, and it then replaces the paused member when it has filled.

**Failed attempt.** The change to the command alone: the successor took the slot of a member that stayed paused, with no margin.

**Test.** `a_voter_that_resumes_during_an_upgrade_waits_for_its_successor`.
