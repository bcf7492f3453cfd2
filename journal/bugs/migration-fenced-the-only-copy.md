# A migration took a home from the signer that had its only copy

Found by a model tester, on real processes. No release has the rule. After four crashes, `migrate --force` fenced a healthy signer, took the homes in the middle of their restore, copied over 55,000 of 60,000 sectors as lost, and retired the source. So did `restore --to --force`, and `migrate` without `--force` beside a signer that was already fenced.

**Cause.** An attach with a condition skips the probe, and so the owner's objection. It also did not wait for the restoring owner of a home.

**Fix.** The survey asks the owner, and a migration fails on its objection, also with `--force`. Every attach with a condition, also that of `export --salvage`, now waits for a restoring owner. That covers a loss after the survey, and an owner that is already fenced.

**Cost.** A survey beside a connected signer takes one more round trip, or 250 ms if that signer hangs. To migrate around a home that stays silent, first stop the signer.

**Tests.** `a_survey_learns_of_the_only_copy_and_a_migration_waits_for_its_restore` and `a_forced_migration_spares_a_signer_with_the_only_copy`.
