# A standby fenced a signer that was activating a migration's target

A model tester of the library attached to a target whose cache array was active while one home still imported. The attach fenced the migrating signer, and failed as `InactiveVolume`, which means no effect. Nobody served until an operator ran `migrate`.

The check before an attach left an importing array to the members, but only the leading array's members refuse before anybody is fenced.
While a signer is connected, an importing home now holds the attach back. An attach that meets one after it has fenced fails as `OutcomeUnknown`, or with a cache array [serves the other homes](half-activated-target-served-nothing.md).

Tests: `a_standby_does_not_fence_a_signer_that_is_still_activating_a_home` and `an_attach_that_meets_an_importing_home_after_fencing_reports_its_effect`.

A model tester of that fix cut the home off for 7 s. The signer then [reported it as silent](silent-home-blocks-a-takeover.md), which let the standby pass.
A signer now sends no report while it changes the lifecycle, and only a loss excuses an importing home (`a_signer_reports_no_silent_home_while_it_changes_the_lifecycle`, `an_importing_home_holds_a_standby_back_although_it_is_partitioned`).

The same tester had a standby probe the leading array while it imported. Its request arrived just after that array's activation, and fenced the signer in 7 of 12 rounds.
Such a standby now asks only for the epoch that is already taken, which gets the members' refusal and can never be granted. After the activation it runs the whole check (`a_standby_that_found_the_volume_importing_does_not_fence_a_signer_that_activates_it`).
