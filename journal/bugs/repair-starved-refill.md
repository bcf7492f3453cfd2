# A repair starved the refill that would have ended it

Found by the progress check in 1 of 300,000 seeds, with the cap on a decoder's gathers drawn as 1.

1. A sector is corrupt on most members, and one slot is dead. Each voter's repair waits for that slot, so it always has a gather open.
2. The cap counted every gather, so each decoder dropped a joiner's request for its last range.
3. An uncommitted write of the same sector was undecodable, so the seal needed a forced level, and with it the joiner's promise. A joiner promises only once it has every range.

The cap now counts refills only. Only the sweep covers this; it has no scripted schedule.
