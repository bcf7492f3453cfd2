# Tests crashed members that still had spares

**Found by** a model, in 1 of 30 runs of `the_copies_of_a_fenced_server_reach_the_target_of_an_earlier_migration` on overloaded CPUs.

**How it showed.** The test crashed four members of a home, and expected every sector to be lost. Sector 0 was still readable, with its right value.

**Cause.** The signer was paused and had no line, so only spare shards can have kept the sector. The test waited until each member reported `stable == last`. A member whose answer is late has a report of zeros, which passes that check. The log has no reports, so it does not prove that this run had late answers.

**Fix.** `wait_until_spares_are_freed` needs every member's own answer, and a `spare_count` of 0. The tests of `serve` repeat it after the server's attach. Four other tests had the same check. The product is unchanged.
