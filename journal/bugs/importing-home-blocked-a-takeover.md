# No standby took over beside a silent importing home

Found by a model tester of migration. While a signer of a half-activated target was connected, every standby's attach failed as `Unavailable`.

A standby ignored the owner's report of an importing home, because that owner might be activating it. But such an owner sends no report, so a report now counts.

`a_standby_takes_over_beside_an_importing_home_that_the_owner_misses` failed before.
