# A target that lost its leading array took the whole volume along

Found by model testers of migration. After the source's retirement, the target lost its cache array, or home 0 without one, while other homes were importing. No sector was served, and the intact source could not be migrated again.

## Cause

That array alone decided between the target's activation and its replacement, and only a quorum of it could tell the result. A survivor's `Active` record could be from before the import.

## Fix

A record of protocol version 5 has a `history`. An older node drops it, and `Unknown` permits nothing.

- `ImportFinished` in one survivor's record, or in another home's, proves that home 0 activated and so was never replaced. `migrate` then activates the other homes.
- Otherwise `--failed-target` retires the homes that still import. No release writes a sector before it has attached its home, so the source has their last values. The source then changes its successor, which decides between several such replacements.
- A replacement through the leading array shares no array of the target with that one, but it must attach the source. That attach ends `MutableSuccessor`, and so does any attach of a released command. The [first attempt](target-lost-just-before-the-retirement.md) lacked this trace.

The sectors of the other homes must be given up. Three drafts would have brought their old values back:

| draft | flaw | rule |
|---|---|---|
| The homes retire in favor of the new target | A signer copies that lifecycle to a home 0 that has served, which then looks replaced, also to a released command | They name the source |
| A home that names the source counts as unused | The same copy reaches other active homes | It needs `ImportAborted` |
| Only the new target gets the tombstones | Once the source names it, a `migrate` without the list copies the old values | The source discards them first |

Rejected: a committed entry as the proof of activation, because an entry can be empty. A marked source id in `Importing` to lock released commands out, because 8da3561 takes such a target for complete and permits `down`.

## Cost

A retired source's successor can change, although it never serves again. Each message with a record, an attach or a lifecycle change has 1 more byte, and a migrated volume's records 33.
A replacement that gives a lost home up waits 30 s for it.
A silent cache array is enough to begin the replacement. If that stops after some homes, the array returns active, and a plain `migrate` misses all of those homes, it activates the others. The retired homes' sectors then stay in the source. This was argued, not run.

## Still open

A lost home's sectors cannot be copied if the leading array is lost too. Take a second history in which both activated, the host hid the other homes, a signer spent from that home, and the host now shows blank enclaves and members that missed the activation.
The source and the other homes get the same messages in both, so a copy would be a rollback. A mark in the source before the activation only moves the window behind that mark.
Enough unsealed survivors could tell the two apart, if they promised never to seal again. That was not built, and does nothing for an array without survivors.
`a_target_that_loses_home_0_before_its_activation_is_replaced_with_every_sector` is expected to fail.

After a released command has attached the retired source, the first attempt's proof applies: it may have replaced the target. A released member, or a released signer that retired the source, leaves `Unknown` too.
`a_target_without_its_cache_array_is_replaced_after_an_owner_of_protocol_version_4` is expected to fail. A target whose predecessor was replaced through its leading array has the same limit.

## Tests

`a_target_that_loses_its_cache_array_just_before_the_retirement_is_replaced` and `a_target_that_loses_home_0_in_its_activation_serves_the_others` failed before.
`migration/lost_leading_array.rs` crashes the replacement and races it against both rivals. `a_target_that_loses_its_cache_array_after_the_retirement_is_replaced` uses real processes.
