# Open: refills drop the label of a lost line

A model tester of the protocol's fixes damaged the body of one cache line on 7 members, which is beyond parity, and restarted 4 others one at a time. No signer could then attach. Damage on 11 members needs no restart.

A refill copies nothing of an undecodable line, and a label needs 3 shards from cells with valid tags.

No fix was built. Accepting fewer would let the label of a rolled-back write name the wrong sector, and so expose an old value. A sound fix gives labels their own tag, refill and repair.
Writing the sector, or its eviction by the signer that has it, ends the risk.

`the_label_of_a_lost_line_survives_refills` is expected to fail.
