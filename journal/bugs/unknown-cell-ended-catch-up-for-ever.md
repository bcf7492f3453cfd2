# One unknown cell ended a member's catch-up service for ever

Found by a model tester of the array protocol. Three successors each copied one corrupt cell and repaired it. Three other members restarted, and a paused one resumed. It never caught up, no seal finished, and the volume was unreadable, with never more than 3 slots down.

## Cause

A member that fills its table and is told that a sector's version is unknown may lack a write in its log. A peer would take that omission for a superseded write, so the member refused catch-up below its base.
Nothing ended that refusal. After the repair the member counted as undamaged, and still supplied no shard of any sector to a lagging peer.

## Fix

The member keeps the set of sectors whose version is unknown, and refuses only while it is not empty. A repair or an overwrite removes a sector, because both log a write that is at least as new as any that was missed.
Each such sector is damaged, so a member that refuses counts as down. Within the fault limit no voter has one, since a member repairs before it votes.

Beyond the limit, such a sector still kept a lagging member from all other sectors. That member now counts a refusing peer as a holder: it takes the list of writes from any peer that serves, stores those that do not decode without shards, and repairs them from the tables. That also works around members of earlier releases, which refuse for ever.

Tests: `successors_that_copied_a_corrupt_cell_serve_catch_up`, `a_sector_of_unknown_version_does_not_keep_a_laggard_from_the_other_sectors` and `joiners_serve_catch_up_once_a_sector_of_unknown_version_is_overwritten`.

## When no peer serves

The laggard then waited for the overwrite, and so did `wait_erased` of every sector of the array. A model tester of the core showed that with a sector damaged on 8 members, and a member that was paused while all 12 peers restarted.
No peer can say whether the laggard has missed a write of that sector. Skipping it would let the old cell count as current, and outlast its erasure.

**Fix.** The laggard fetches each peer's list of unknown sectors, in pages, and then its log. It gives up its cell of a sector only if a write quorum lists it. The other slots are then too few to name its version, so that cell could serve no read.
It keeps a cell that is newer than the lists, and takes no partial log as proof of an omission. A peer that lacks a label does not answer, because the laggard drops its own copy, which may be stale.

**Tests.** `a_laggard_catches_up_although_no_peer_knows_the_version_of_a_lost_sector`, `laggards_give_up_only_the_sectors_that_no_peer_knows`, and the three that begin with `a_laggard_keeps`. The tester's case on real processes was not rerun.

**Cost.** Four messages in protocol version 5, and a sparse bitmap per peer during such a catch-up. Without a write quorum of peers that have that version and all their labels, the laggard still waits for the overwrite.

**In a majority seal.** That catch-up needed a write quorum of such peers, so a laggard among exactly 7 survivors never ended the level. The partial logs of all promisers now suffice (`a_majority_seal_levels_a_laggard_although_no_peer_knows_the_version_of_a_lost_sector`).
