# One late survey failed every ballot of a command

**Found by** CI, at a load average of 250, in `a_declaration_lets_a_minority_decide_and_replaces_what_the_declared_hosts_decide`.

**How it showed.** `assign-standbys` ran just after seven daemons had started. It repeated its ballot for 15 s, and then reported that four of them gave no response. Their logs had no request.

**Cause.** A ballot asks only the hosts that the command's status has reached, and that status was taken once.

**Fix.** The command repeats its survey until it reaches a majority, within the same 15 s. Refreshing the status inside the ballot was rejected: a plan from a survey that missed most hosts could then commit.

**Cost.** None with a majority.

**Test.** `hosts_that_miss_the_first_survey_of_a_command_still_vote`.
