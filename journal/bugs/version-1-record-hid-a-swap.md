# A record from a member of 0.1.0 made a replaced voter exit early

**Found by** a model tester of the members, by reading. Reproduced in the simulator, not on real processes.

**How it showed.** Three members learn of a swap, and one passes the record to the incumbent in protocol version 1. The incumbent wipes itself, and the three die. The 9 sealed voters cannot decide the record again, and the candidate never learns that it is listed.

**Cause.** The [wait for a confirm quorum](swap-record-dies-with-its-proposer.md) needed `swapped_slot`, which version 1 drops.

**Fix.** Version 1 also drops the owner's `is_version_2`. Without that flag, a voter treats any new member in its slot as a swap.

**Tests.** `a_handover_survives_three_crashes_after_a_member_of_version_1_relays_its_record` and `a_standby_swap_survives_three_crashes_after_a_member_of_version_1_relays_its_record`.

**Cost.** If the record lacks the flag or an owner, a voter that a `Join` has replaced exits only once 4 members have sent it the record, or it gets a later one.

## An incumbent of versions 2 to 4 stays open

The rule runs in the incumbent, and both ends of that message are released builds, so no newer process can change or delay it.
Commands make no handover beside a member of 0.1.0, which leaves the swap of a silent voter. Newer members and candidates could refuse that swap. This was rejected without being built:

- The slot would stay down while its voter is silent, and such a voter is usually dead. The same three crashes would then lose the array at any time.
- A `Join` instead makes the incumbent exit at once, and has that risk for a whole refill.

`a_swap_of_a_voter_of_version_4_survives_three_crashes_beside_a_member_of_version_1` is expected to fail. The simulator has no older member, so the schedule ends the incumbent when it gets the record.

The cases that need a node of protocol version 1 to 4 ended with [the deletion of those versions](../protocol-versions.md#versions-1-to-4-are-deleted), as did their tests.
