# Refills dropped the label of a lost line

A model tester of the protocol's fixes damaged the body of one cache line on 7 members, which is beyond parity, and restarted 4 others one at a time. No signer could then attach. Damage on 11 members needed no restart.

## Cause

The label existed only inside the cell, under the cell's tag. A refill copied nothing of an undecodable line, and a label needed 3 shards from cells with valid tags.
Accepting fewer would have let the label of a rolled-back write name the wrong sector, and so expose an old value.

## Fix

A member keeps each line's version and its 10 bytes of the label outside the table, beside the cells' counters (`member/label_table.rs`). The copy comes from the message that delivered the write, never from a cell.
It answers for a cell that is not intact. A repair that cannot decode the line decodes the label from the peers' copies, and a joiner votes only after that repair.
The unverified label bytes, and the search through their subsets, are gone.

A tag of the label's own inside the cell was rejected: it survives damage to the body, but not to the label's bytes.

Tests: `the_label_of_a_lost_line_survives_refills` and `the_label_of_a_line_survives_zeroed_cells_on_all_members_and_their_replacement`.
`the_label_of_a_rolled_back_write_does_not_replace_that_of_a_lost_sector` expected `Corrupt`, and now expects the committed label.
No damage to cells makes a label unreadable any more, so the tests of an attach that cannot read a line also drop the damaged members' copies. They run in both geometries.

## Cost

26 bytes per line and member, and one allocation per entry of the cache array. The copy has no tag, so like the counters it needs the hardware's memory protection. A changed copy fails the label's checksum.
