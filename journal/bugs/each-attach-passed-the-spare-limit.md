# Each attach passed the spare limit

**Found by** a model tester of the core. With a limit of 2,000 and one member paused, 20 restarts of the signer left 4,173 spares.

**Cause.** Only the writer enforces the limit, and it learned of a full memory from acknowledgments. It forgot that with each record, and a new signer had none yet. Up to a window of writes left meanwhile.

**Fix.** The writer keeps the flag across records, and `Presence` carries it in protocol version 5.

Waiting for a quorum's first acknowledgments was tried. It also works with older members, but costs every attach a round trip, and four schedules rely on a write that follows at once.

**Test.** `a_new_signer_or_record_does_not_end_a_pause_at_the_spare_limit`. The tester's case stays at 2,048 spares.

**Cost.** One byte in `Presence`. An older signer, or a new one beside older members, still adds a window with each attach.
