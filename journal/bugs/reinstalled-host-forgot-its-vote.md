# A host that was reinstalled during a ballot forgot its vote

**Found by** a model's review of [the design](../layout-agreement.md).

**How it showed.** Reproduced in a scripted schedule: two contents were decided for one generation. The design entry named only promises, but accepted proposals had the same gap.

**Cause.** The host recovered from peers that the ballot had not reached yet, and the command still counted its vote.

**Fix.** After each phase the command reads the hosts' votes, and counts only those that are still stored. So a majority had the vote between the two rounds, and any later recovery finds it. Hosts of the previous release answer that request too.

**Cost.** Two more round trips per generation.

Repeating the vote instead of reading it was rejected on paper: a host could give it twice and lose it in between.

**Test.** `a_vote_that_a_reinstallation_erases_during_its_ballot_decides_nothing`.
