# `upgrade` skipped the default margin for silent members

**Found by** a model tester, by reading.

**How it showed.** Reproduced on 5 hosts: with every outdated member paused, `upgrade` went ahead without `--margin`.

**Cause.** Its check left out all members that were down, and each step then capped the margin at what was attainable. The same cap hid a domain that had grown by healing since the command began.

**Fix.** Only an empty slot is exempt, and each step refuses instead of lowering the margin.

**Test.** `the_upgrade_of_a_paused_voter_needs_the_margin`.
