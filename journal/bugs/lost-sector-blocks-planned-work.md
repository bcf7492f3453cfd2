# One lost sector blocked `upgrade` and `move`

**Found by** a model's review of the documents, and shown by a model tester of freshness.

**How it showed.** With one sector corrupt on 4 members, `upgrade --margin 0` replaced no member.

**Cause.** A member with any damaged sector counts as down, both in the command and in its peers' permission to leave. Nine undamaged voters are too few for any margin.

**Fix.** A member counts as down in a margin only while a sector waits for repair, or its log is incomplete. A sector that is proven lost has no redundancy left to protect, and a newer write of it makes it pending again if its shard is missing.
So members need not tell each other which sectors are damaged, as was first assumed. `upgrade`, `move` and `check-restart` follow the member's `has_only_lost_sectors`. `status` and the alerts still show it as damaged.

**Not covered.** Enclaves of earlier releases report every damaged sector, so an upgrade from them still needs the sector written first.

**Tests.** `an_undecodable_sector_blocks_no_upgrade` and `a_lost_sector_blocks_no_leave_and_hides_no_other_damage`. The first keeps the timeout of 3 s for each step with which it failed, and also reads every sector afterwards.
