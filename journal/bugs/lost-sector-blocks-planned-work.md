# Open: one lost sector blocks `upgrade` and `move`

**Found by** a model's review of the documents, and shown by a model tester of freshness.

**How it showed.** With one sector corrupt on 4 members, `upgrade --margin 0` replaced no member.

**Cause.** A member with any damaged sector counts as down, both in the command and in its peers' permission to leave. Nine undamaged voters are too few for any margin.

**Fix.** None. Overwriting the sector ends the block. Relaxing only the command would not help, and members would need to tell each other which sectors are damaged, or a leave could destroy a shard that another sector still needs. No fix was built.

**Test.** `an_undecodable_sector_blocks_no_upgrade` is expected to fail.
