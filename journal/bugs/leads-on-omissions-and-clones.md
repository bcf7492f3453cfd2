# Two leads that were examined and left

Both come from model testers' reading. Neither was run on real processes.

## A tampered member of 0.1.0 can make its peers skip a write

Catch-up skips a write if one peer that holds its range omits it. A member of 0.1.0 has no cell counters, so it can accept a cell that the host put back. If that cell's version is newer than a late write, it takes the write for superseded and does not log it.
A lagging peer then keeps an older version with a valid tag. It serves nothing stale, because a read takes the highest version of a quorum, and the next scrub repairs it. Until then one tampered member costs more than one shard.

A member of a later release cannot omit a write that way. Requiring two omissions would stall catch-up whenever exactly one peer has applied the newer write and the others cannot decode the old one. The promises against changed cells already need every member to be newer than 0.1.0.

## A clone's candidate can take a handover

A handover names no successor, so of two ready candidates for a slot either can win, and the other exits. The sweep draws that, and no shard is lost: the winner is attested, has every sector, and has promised to stay.
But the slot may then vote on a machine that the layout does not name. A hostile host can move an enclave's address anyway, and for an honest one it takes a running clone of the target during planned work. Closing that needs the successor's key in the host's request to hand over.
`a_member_hands_over_to_no_clone_of_its_successor` is expected to fail.
