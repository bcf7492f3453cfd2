# The margin ignored voters that are more than 20 ms away

Found by a model tester of the core, on real processes. With 2 of 14 hosts at a round trip of 30 ms, `move` was refused until its timeout, while `status` said healthy.

A probe or a `Prepare` stopped waiting for a margin at its first timeout, 20 ms after it began. A refusal did not lengthen the next wait.
A `Join` with a margin was worse: its probe waited 40 ms and passed, and its `Prepare` failed, which sealed the array 946 times in 60 simulated seconds.

Both phases now wait through all retries, 300 ms, while the margin is lacking. They still stop after one timeout if an attach waits, or if the array is sealed and no probe has found the margin.
Each refusal of a leave with unanswered members doubles the leaver's timeouts, up to 2.1 s for a phase. A refused join does not, because every voter proposes it, and all seals would slow down.

`the_margin_of_a_leave_counts_distant_voters` covers 30 to 450 ms, and `the_margin_of_a_join_counts_distant_voters` 30 to 250 ms. Both failed at 30 ms before.

Cost: with a dead member, a host learns of a refusal after 300 ms instead of 20, and a refused `Join` delays other joins and swaps by up to 300 ms.
