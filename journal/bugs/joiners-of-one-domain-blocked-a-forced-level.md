# Joiners of one domain blocked a forced level

Found by the simulator, with seed 9701423 on 0508d85b. Fixed.

An uncommitted write was corrupt beyond the fault limit, so only a forced level could end the segment, and that needs a record without the two dead members. Their joiners were in one domain, which had capacity for one.
Every proposed record therefore kept a dead member. Neither joiner reported a full domain, because no record was decided.

After a stalled level, the record now vacates such a slot. The evidence is the same as for its replacement.

Test: `a_joiner_without_capacity_does_not_block_a_forced_level`.
