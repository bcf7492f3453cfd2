# `upgrade` waited for a lost array

Found by a model tester of upgrades. Beside a lost home, `upgrade` replaced that home's blank enclaves and then waited for them until its timeout. But a migration, which the runbook prescribes, can require upgraded enclaves.
The replacement also named the slots' occupancies, so under an older host the new enclaves stopped reporting the loss.

`upgrade` now upgrades the other arrays, gives the blank slots the new build without waiting or naming them, and then fails with that array's index.
The first version left those slots alone. Under a new daemon, blank enclaves of 0.2.0 show signers no loss, so a volume without a cache array would never have attached again.

It also left `min_release` in every array, so a volume that is kept beside its lost home admitted a retired build for good. It now raises it in the other arrays.
The lost array keeps its own, because its members may return. For the same reason, `restore_retired_slots` goes by each slot's own array; by the volume's highest value it would give all survivors the new build at once.
Cost: without `--keep-min-release`, such an upgrade cannot be reverted, although the command still fails. `an_upgrade_raises_min_release_only_in_the_arrays_beside_a_lost_home` failed before.

`an_upgrade_replaces_the_members_of_the_arrays_beside_a_lost_home` did not finish within 300 s before the fix.
