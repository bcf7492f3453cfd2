# A build that failed on one host stopped three members

**Found by** a model tester of the fixes to planned work.

**How it showed.** One host lacked the new build's loader, and its enclaves crashed during the upgrade. All three slots got the build, and the array could lose no further member.

**Cause.** The limit of one slot per array ended once a voter on any host ran the release.

**Fix.** A release counts as tested per host. Once any voter runs it, a slot whose current build does not start either is exempt, so that a revert can repair it.

**Test.** `a_build_that_runs_only_on_other_hosts_replaces_one_down_member_per_array`.

**Cost.** A host's other down slots get the build one refill later.
