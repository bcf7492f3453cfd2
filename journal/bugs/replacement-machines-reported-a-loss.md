# New machines at the addresses of cut-off ones report a loss (open)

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

## What limits the harm

[`down`](down-trusted-an-assumed-loss.md) refuses in this state, and [`upgrade`](upgrade-made-a-false-loss-real.md) leaves that array's `min_release`. The runbook says to check first that the old machines are down.

**Test.** `new_machines_at_the_addresses_of_cut_off_members_are_no_loss` is expected to fail.
