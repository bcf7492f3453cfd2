# An upgrade to a broken build stopped three members

**Found by** a model tester of planned work.

**How it showed.** Three members were refilling when `upgrade` began with a build that exits. All three were ended, and the array stayed at 10 voters.

**Cause.** Slots without a voter were all replaced at once, as if that cost nothing.

**Fix.** Until a voter runs the new release, at most one slot per array gets it.

**Test.** `a_build_that_no_voter_runs_replaces_one_joiner_per_array`.
