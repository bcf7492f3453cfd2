# A move kept a voter on a listed standby in a full domain

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A slot healed on a standby. The operator then corrected that host's `domain` to one with 3 members, and ran `move --dead` for the slot's own host. The layout gave that domain a fourth member, and its reboot lost the array.

**Cause.** `move` checked the domain only for a dropped standby. A listed one has reserved room, but only in the domain that its host had then.

**Fix.** A slot stays on a listed standby only if the domain's other slots are below the limit. Otherwise it is placed like any other, or the move is refused.

**Test.** `a_move_keeps_no_voter_on_a_listed_standby_in_a_full_domain`, which failed before.
