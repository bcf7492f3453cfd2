# An upgrade hung on members that had crashed and rejoined

**Found by** a model tester of the protocol fixes.

**How it showed.** Enclaves that crashed during an `upgrade` stopped it, and two in one array blocked every rerun. Each slot kept its voter. The bug came with the rule that a host ends only a voter that has a successor or that the layout names.

**Cause.** The command saw the slot without a voter, and planned no successor. An enclave of the old build voted before the host had that layout, in an occupancy that it did not name. A rerun selected nothing while two members were unsettled.

**Fix.** Every step looks for such voters, and plans their slots again, one per array at a time.

**Test.** `members_that_rejoin_between_the_status_and_the_layout_are_still_upgraded`.
