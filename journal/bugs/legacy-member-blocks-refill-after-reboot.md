# A member of 0.1.0 keeps three rebooted slots from refilling

**Found by** a model tester of planned work, on real processes.

**How it showed.** A revert to 0.1.0 is interrupted after its first slot, and the array is healthy. A host with 3 members reboots, and their new enclaves are still blank after 75 s.

**Cause.** A rebooted host has seen no exit, so its enclaves are candidates, which fill before they replace anyone. A candidate waited for the holds of 10 voters, and a member of 0.1.0 serves only enclaves that the record lists.

**The first fix, undone.** Every enclave beside a member of 0.1.0 sent a `Join` instead. But a `Join` removes a member that is only silent, which [lost data](join-removed-a-silent-member.md).

**The second fix, undone.** A member of 0.1.0 does answer a decoder's `Fetch`, and votes on a swap as on a join. So 26a1827 counted such members toward the 10, and let the decoders do the candidate's repairs. The tester's case refilled in 3 s. A model tester then found three faults:

| fault | evidence |
|---|---|
| With fewer than 5 newer voters a candidate cannot catch up. Under load, two stayed down and the array sealed without end. | real processes |
| Version 1 cannot express `swapped_slot`. A replaced voter that gets the record from such a member wipes itself at once, and [three deaths can then lose the array](swap-record-dies-with-its-proposer.md). | reading |
| Only the newer voters must find the incumbent silent. If that is one, a single cut link can replace a healthy voter, and so lead to the row above. | reading |

Requiring more newer voters would end the first and the third, but any member of 0.1.0 can pass the record on. A reboot looks the same as three cut-off members beside clones of their machines, so each swap that this permits risks a loss to end a stall.
The second row also applied to the swaps that 10 newer voters permit, and has since been [fixed](version-1-record-hid-a-swap.md) for incumbents of this release.

**What the operator does.** `declare-dead` supplies the missing fact. With that command added, the tester's case refills within a second.

**Tests.** `three_rebooted_slots_refill_beside_a_member_of_version_1` is expected to fail. `three_slots_that_are_declared_dead_refill_beside_a_member_of_version_1` passes.

The cases that need a node of protocol version 1 to 4 ended with [the deletion of those versions](../protocol-versions.md#versions-1-to-4-are-deleted), as did their tests.
