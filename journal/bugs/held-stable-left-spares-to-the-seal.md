# A successor's hold left thousands of spares for the seal to decode

**Found by** a model tester of the array protocol, on real processes.

**How it showed.** With a round trip of 100 ms and 3,000 writes/s, `move` stopped an array's commits for 5 to 10 s, and thousands of writes failed.

**Cause.** The successor held `stable` back while all members answered. The writer measured the writes above `stable` by its tail, which drops each entry once that has its spares.
So it omitted spares again, and the sealed members decoded them from each other, one reply per round trip.

**Fix.** The writer counts the committed writes above `stable`, and sends every spare while they exceed 2,560.

**Test.** `a_seal_decodes_no_spares_while_a_successor_holds_many_writes_above_stable`. With round trips of 100 and 200 ms, writes failed in 3 of 7 moves without the fix, and in none of 5 with it.

**Cost.** Writes carry all their spares for as long as a successor lags that far.

That left the spares of fewer writes to the seal, and the slowest write of those 5 moves took 4 s, at 200 ms. [A planned seal now decodes none](../seal-pauses.md).
