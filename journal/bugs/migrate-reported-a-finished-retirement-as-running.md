# `migrate` showed a finished retirement as running

Found by two fault scripts of a model tester, which cut the target off during the retirement and waited for "activating the target". They no longer got that line.

The reads of the target's homes after the retirement came before the step's report. So a command that waited for its target showed "retiring the source" while the source was retired, and then failed in a step that it had never named. No data was at risk.

A silent home now reports the activation. The test is `a_migration_that_waits_for_its_target_after_the_retirement_reports_the_activation`, and both scripts pass unchanged.
