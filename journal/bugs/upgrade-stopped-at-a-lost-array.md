# `upgrade` waited for a lost array

Found by a model tester of upgrades. Beside a lost home, `upgrade` replaced that home's blank enclaves and then waited for them until its timeout. But a migration, which the runbook prescribes, can require upgraded enclaves.
The replacement also named the slots' occupancies, so under an older host the new enclaves stopped reporting the loss.

`upgrade` now leaves a lost array alone, upgrades the others, and then fails with that array's index. A false `lost` so costs only another run.

Open: `min_release` is not raised beside a lost array, because its members may return.

`an_upgrade_replaces_the_members_of_the_arrays_beside_a_lost_home` did not finish within 300 s before the fix.
