# A half-activated target served none of its homes

Found twice by a model tester of the signer, after a migration that died between the activation of the target's leading array and that of its homes.

- One home was then lost. `migrate` failed in its probe, `--failed-target` refused the active target, and every signer failed on the homes that still imported.
- One home was unreachable. The example signer attached and served, failed for good when that home returned, and answered `retry` even after `migrate` had finished.

## Cause

The plan needed every home of the target, even to activate the others. And one importing home ended a signer's whole attachment, which then could not even notice that it was fenced.

## Fix

Once the leading array is active, `migrate` activates every home that answers. It still fails while one is missing, because success permits `down`, and the source is needed if that home returns.
For a signer that has attached the cache array, an importing home fails only its own sectors. The `migrate` that activates it fences that signer.
Without a cache array, only a lost home is left out. Any other still refuses the attach, because the migrating signer could activate it and serve there.

A model tester of this fix let the first migration, which was only cut off, activate the home later. Nothing fenced the signer then, and it refused that home for good. It now keeps asking to attach the home (`a_signer_serves_a_home_that_the_fenced_migration_activates_later`).
The simulator's rule that a refused writer reports nothing more so exempts a refusal as importing.

Cost: the lost home's sectors stay in the retired source, and no command reads them. The target may have served, so that home could have had newer values.

The tests are `a_target_that_loses_a_home_in_its_activation_serves_the_others` and `a_home_that_is_still_importing_fails_only_its_own_sectors`.
`an_attach_that_meets_an_importing_home_after_fencing_reports_its_effect` required `OutcomeUnknown` with a cache array. It now requires that this signer serves, and `OutcomeUnknown` without one. The old assertion required the very failure that this fix removes. Both forms still exclude what it guarded against: an attach that fences the signer and then reports no effect.

The loss of home 0 was [fixed later](target-lost-its-leading-array.md).
