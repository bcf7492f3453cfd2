# A member outlived its standby

The operations chaos found a domain with 3 members and a free standby. A `move` had chosen the standbys again just after a domain was destroyed, and had dropped one that a slot occupied a moment later.
Its host then asked that member to hand over, because an earlier `upgrade` had left that method in the layout. The slot's own host was dead, so no successor came.

A command now keeps the standbys of an array that lacks a member. A host waits for a handover only for the member that a `move` or a return names; any other leaves with the margin, and the slot heals on a listed standby.
That leave was [unsafe](cancellation-reached-a-voter.md), and the member now waits for a successor. `a_member_whose_standby_was_removed_votes_until_a_successor_has_filled` is the test.
