# `upgrade` waited for a lost array

Found by a model tester of upgrades. Beside a lost home, `upgrade` replaced that home's blank enclaves and then waited for them until its timeout. But a migration, which the runbook prescribes, can require upgraded enclaves.
The replacement also named the slots' occupancies, so under an older host the new enclaves stopped reporting the loss.

`upgrade` now upgrades the other arrays, gives the blank slots the new build without waiting or naming them, and then fails with that array's index.
The first version left those slots alone. Under a new daemon, blank enclaves of 0.2.0 show signers no loss, so a volume without a cache array would never have attached again.

Open: `min_release` is not raised beside a lost array, because its members may return.

`an_upgrade_replaces_the_members_of_the_arrays_beside_a_lost_home` did not finish within 300 s before the fix.
