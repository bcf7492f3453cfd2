# `migrate` advised an impossible replacement

**Found by** a model tester of migration, on real processes.

**How it showed.** For a target that had lost its cache array, `migrate` advised `--failed-target`. That command failed too, and advised passing the healthy third volume as the failed one. Nothing changed state.

**Cause.** The advice ignored which array was lost, and blamed the volume of `--to`, although failed targets are probed in the same step.

**Fix.** The loss of a cache array, or of home 0 without one, has its own message. The error names no volume, so the statuses of the failed targets tell which it is. They decide only the text.

**Tests.** `migrate_advises_no_replacement_of_a_target_that_has_lost_its_cache_array` and `migrate_names_the_replacement_if_that_has_lost_an_array` failed before.
