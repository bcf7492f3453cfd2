# A target that lost its leading array took the whole volume along

Found by model testers of migration. After the source's retirement, the target lost its cache array, or home 0 without one, while other homes were importing. No sector was served, and the intact source could not be migrated again.

## Cause

That array alone decides between the target's activation and its replacement, and only a quorum of it could tell the result. A survivor's `Active` record could be from before the import.

## Fix for a home 0 that has activated

A record of protocol version 5 has a `history`. `ImportFinished` in one survivor's record, or in another home's, proves that home 0 activated and so was never replaced. `migrate` then activates the other homes. An older node drops the field, which permits nothing.
A committed entry was rejected as that proof, because an entry can be empty.

Cost: 1 byte per record, and 33 in a migrated volume. With 2 homes, the remaining one is no quorum, so it is read-only and cannot be migrated.
`a_target_that_loses_home_0_in_its_activation_serves_the_others` failed before.

## A failed attempt for the other cases

c3dd1a8 let `--failed-target` retire the importing homes, and then change the source's successor. The source's members refused that after any attach of a released command or of a replacement through the leading array.
No test made two copies serve. But a model tester found these on real processes, and it was undone:

- The cache array was only paused, and the command was killed between two homes. A plain `migrate` missed the retired home and activated the other. When the first returned, acknowledged writes became unreadable.
- Released members dropped the proof that a home had retired while importing, so after a crash no volume served.
- A source home that missed the change kept the old successor, which misled signers and could block the replacement.
- A lost home of the source, or a replacement that had begun through the leading array, blocked it for good.

The first two need no lost enclave, and so are worse than the bug. Silence permitted a step that cannot be undone, and a reported loss is no better, because it can be false.
A further attempt must commit the abort in the source before any home retires, in a form that makes released commands refuse the activation. A marked source id in `Importing` does not: 8da3561 takes such a target for complete and permits `down`.
`a_replacement_changes_no_home_of_a_target_whose_cache_array_is_silent` holds the rule.

## Open until the source decided

`a_target_that_loses_its_cache_array_just_before_the_retirement_is_replaced` is expected to fail, and no proof excludes a fix.

So is `a_target_that_loses_home_0_before_its_activation_is_replaced_with_every_sector`, which no safe rule passes. Take a second history in which home 0 activated, the host hid the other homes, a signer spent from home 0, and the host now shows blank enclaves.
The source and the other homes get the same messages in both, so a copy of that home's sectors would be a rollback.

## After the majority seal

Every volume now has a cache array, which removes the case of home 0 and its tests. With 4 to 6 losses that array recovers, and the migration finishes: `a_target_that_loses_4_to_6_cache_members_around_the_retirement_serves_every_sector`. The bug stays open [from 7 losses on](../migration-of-lost-sectors.md#not-solved).

## Fix: the source decides, and the failed target is only fenced

Both failed attempts retired the failed target's homes, a step that cannot be undone, and both were defeated by released commands. Neither is needed now.

- A fence is enough. A migration attaches its target before its source, so a replacement that attaches in the opposite order excludes it: one of the two attaches comes last, and defeats the other's commit. The one step that cannot be undone is the change of the successor in the source's cache array.
- The fence needs the failed target's cache array or all of its homes. The two sets need not intersect, because the source orders two replacements.
- Release 0.3.0 cannot load the credential of a target whose genesis is importing, so it can neither activate nor replace one. A replacement refuses every other failed target.

The chain of retired targets, the change from `Importing` to `Retired`, and the probe's proof of a finished import are deleted.

Rejected: keeping the chain, and making the proofs intersect by "the cache array and one home, or all homes". That needs no change in the source, but a target with one home that loses it could not be replaced.

Cost: the source's members must be of this release, so one of 0.3.0 needs `upgrade` before a replacement. A replaced target stays importing, and no longer names its successor.
A target that loses its cache array and a home cannot be replaced. The host could be hiding both while they serve, so no safe rule can.

Tests: `a_target_that_loses_an_array_just_before_the_retirement_is_replaced` has the schedule that was expected to fail. `a_paused_migration_and_a_replacement_that_reaches_some_arrays_leave_one_volume_serving` replaces the test that required a refusal while the cache array was silent.
