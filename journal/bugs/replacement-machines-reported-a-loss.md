# New machines at the addresses of cut-off ones report a loss

**Found by** a model's review of `down`, and by a model tester of volumes on real processes.

**How it shows.** Machines with 4 or more members of an array are cut off, and new machines take their names and addresses. `status` says `lost`. When the old machines return, the array is healthy and has every sector.

**Cause.** A host that finds no member for its slot on any host assumes that it is dead, as after a reboot.

## Why no rule fixes it

Take two histories. In the first, the old machines lose power, and new ones are installed at their addresses. In the second, the old machines lose only their network at that moment.
No message leaves an old machine in either, so every other host, member, signer and command gets the same input in both, for any length of time. The array is lost in the first and intact in the second.
A rule therefore either reports a loss that is not permanent, or never reports one that is. Promise 30 demands both.

| rejected rule | why |
|---|---|
| Count a blank slot only if its host has kept its files, which shows a reboot | A loss by reinstalled or diskless machines would stay `unavailable`, and block every attach without a cache array. A copied disk still gives the false answer |
| Count only observed or declared exits | The same for every reboot |
| Have a cut-off member erase itself after a timeout | That makes the answer true by losing the data in any long partition |

## Fix

The second rejected rule was right. Its cost was that a loss by reboots blocked every attach without a cache array, and that mode is [deleted](../deleted-modes.md). A slot now counts only if its member was seen to exit or was declared dead. Both histories report `unavailable`, and the operator, who can look at the machines, decides with [`recover`](../recover-command.md).

**Test.** `reboots_are_no_loss_and_one_recover_ends_them`. `reboots_of_seven_members_are_reported_as_a_loss` shows what remains, and is expected to fail.
