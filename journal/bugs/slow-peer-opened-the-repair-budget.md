# One slow machine opened the repair budget to every array

**Found by** the fourth of four kills of 3 of 13 machines at 20,000 updates/s: 22,488 updates failed within 20 s. No answer was wrong.

**Likely schedule.** With 10 voters left, every range needs every survivor. One of them is slow, so no joiner receives a range within 50 ms. The host takes each for stalled and admits the next,
until all arrays queue their requests at the slow machine, and cold reads time out there.

**Fix.** A refill counts as stalled after 1 s, which exceeds a TCP retransmission and a retry. About 50 later kills, most with a slow survivor, failed no update.
The schedule itself was never traced, but [another way to open many arrays at once](standbys-multiplied-the-repair-budget.md) caused the same failure.
