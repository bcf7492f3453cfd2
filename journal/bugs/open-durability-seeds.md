# A later level counted a write that was stored without shards

Found by the simulator in 3 of 2,000,000 seeds, and then by a model tester of the array protocol on real processes with both default codes: two restarts and one flipped bit lost the volume.

| seed on 81c7417 | geometry | what remained | last step |
|---|---|---|---|
| 400477095 | 3 + 2 | 2 shards, with 1 slot down | a holder that had missed two records erased its entry |
| 400645898 | 4 + 1 | 2 shards, with 1 slot down | a swap removed a slow holder |
| 400923683 | 3 + 6 | 2 shards, with 3 slots down | as in the first |

## Cause

The protocol was wrong, and the oracle right.

1. A seal commits a write that is on exactly a write quorum. One holder misses the record, so its entry stays provisional.
2. Other holders get corrupt cells or restart, within the limit. The lagging members cannot decode the write, and store it without shards.
3. A second seal counts those members, and finishes without the slow holder.
4. That holder erases its entry, because it has missed two records, or a swap removes it.

[The earlier fix](level-counted-an-undecoded-write.md) remembered an undecoded write only if it was above the record's `start`, and forgot it at each record.

## Fix

`Repair::undecoded_writes` has every write that catch-up stored without a primary or a spare, and keeps the committed ones across records. An unforced level stops below the oldest.
A repair, an overwrite, a rollback or a proof of loss removes an entry. Its sector counts as damaged, so margins and `status` see it too.

**Cost.** A seal waits while the silent, dead and corrupt holders of one write together exceed the limit. Members of earlier releases keep the bug until they are upgraded.

## Rejected

- Stopping the level below the oldest hold. That passed the three seeds and a million others. But a member that has its primary and cannot decode its spare has no hold, and counted as two shards. `no_level_counts_an_undecoded_spare_of_an_earlier_segment` shows that.
- Never erasing an entry without proof of its rollback. That needs a history of `start` values, and does not help against the swap.

## Tests

`schedules/levels.rs` has each seed as a schedule, and the first also with both default codes. Each fails without the fix.
