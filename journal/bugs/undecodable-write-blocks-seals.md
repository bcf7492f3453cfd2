# Open: an undecodable write and silent members block every seal

Shown on real processes by a model tester of the array protocol. A write is on 8 holders, 3 of them are paused, and a fourth has a flipped bit. Ten voters answer, but no signer can attach until a paused member returns or a `Join` replaces them. Nothing is lost.

That takes four faults in one write, so its own sector must refuse. The bug is that the other sectors do too.

Ten promises cannot tell an acknowledged write whose other holders are silent from one that never committed. `a_seal_that_waits_for_three_silent_members_keeps_the_value_that_only_they_can_tell` runs both histories.
The first two options below were built. Each lets the signer attach, and each fails that test with a violation of durability.

| option | result |
|---|---|
| Roll the write back | It loses an acknowledged write, and the old value returns. |
| Force the level without the silent members | If the write never committed, that destroys the old value, with only one corrupt cell. If it did, the silent holders erase it [after a second record](forced-level-forgot-its-writes.md). |
| Keep both versions of the sector across records, until the silent members answer | Sound, but records, cells, reads and catch-up all assume one committed version. |
| Commit only with 10 holders | The same happens to a write with 13 primaries and no spares. Not built. |
| Permit one record that removes no member, if the write is known to have committed in this segment | It seems sound, and would cover the tester's script. It needs a third kind of `Level`, and the next seal blocks again. Not built. |

`an_undecodable_write_and_three_silent_holders_do_not_block_an_attach` is expected to fail.

The tester's script required an acknowledgment from 8 holders, but a caller now also waits for 10 confirmations. A copy that accepts `OutcomeUnknown` for that write, with the same verdict, still shows the bug, and passes without the flipped bit.
