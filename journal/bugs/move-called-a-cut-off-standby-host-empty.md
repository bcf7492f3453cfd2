# `move --dead` called a cut-off standby host empty

**Found by** a model tester of upgrades and planned work.

**How it showed.** Slots of a dead host voted on the standbys of another, which was then cut off. `move --dead` of that host succeeded without moving anything, so the operator could wipe shards that the array needed.

**Cause.** The check for a read quorum looked only at the slots that the layout gives the source. The final wait took a missing session as proof that no voter ran there.

**Fix.** Both use every slot that may vote on the source. If such a slot's own host is silent too, the command fails at once and names the move that restores it.

**Cost.** With two dead hosts whose slots have not healed, the first `move --dead` can fail after it has moved its slots, and succeeds after the second.

**Tests.** `a_silent_standby_host_is_not_given_up_while_its_array_is_unavailable`, `a_cut_off_host_with_voters_on_its_standbys_is_not_empty`.
