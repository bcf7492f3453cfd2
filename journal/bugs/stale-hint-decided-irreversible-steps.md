# A stale hint released spares and forced a level

Found by a reading of the code. One flipped bit and three slow members destroyed a value, in two ways.
`is_voter` was documented as a guess that "only selects whom to ask". Two other rules read it.

Both schedules start with three members that finish a refill while their messages to some peers are lost. Those peers still take them for joiners.

**Spares.** A write commits on the three and five others, one of which is then corrupted. A laggard stores it without shards and holds `stable` back.
Every slot that it takes for a voter answers its repair, so it ends the hold. The spares are erased, and seven shards remain.

**Forced level.** An uncommitted write is on five members, one of them corrupt. The three are slow. The proposer counts them as down and forces the level.
The write commits without shards over the acknowledged value. Their promises would have shown that it never committed.

The forced level had two more holes. A `Join` counted its slot as down even if the record kept the member. And a forced ballot that was never decided
left its writes without shards on the members, so the next ballot counted them as holders and committed the write.

Hints now have a type that only addresses requests, and each step takes a proof ([irreversible-steps.md](../irreversible-steps.md)). The schedules are in `schedules/slow_sources.rs`.
