# Open: three seeds break durability

After seeds 300,000,000 to 300,999,999 passed on 24fae57, three of a second million failed the durability oracle on that commit. **The cause is not known, and nothing is fixed.**

    ramvault simulate --seed SEED --trace

| seed | geometry | what remains | in the trace | on c8bd9f8 |
|---|---|---|---|---|
| 400477095 | 3 + 2 | 2 shards, with 1 slot down | two members' logs are corrupted in turn; no swap | fails |
| 400645898 | 4 + 1 | 2 shards, with 1 slot down | a swapped-in member's cell is corrupted, and the next record swaps another slot | passes |
| 400923683 | 3 + 6 | 2 shards, with 3 slots down | three members' logs are corrupted twice; no swap | fails |

Each run stays within the fault limit by the oracle's count, and each has corrupt cells. None uses a default geometry, but nothing shows that those are safe.
Whether the protocol or the oracle is wrong was not examined, nor whether the faults predate prefill.

Where to look first: [the forced level's known gap](level-counted-an-undecoded-write.md), and a swap while a member is damaged, since a standby's swap needs no margin.

A guess from the trace of 400645898: two lagging members catch up on version 7, which is below the record's `start`, and store it without shards. That entry's fix covers only versions above `start`,
so the level counts them, and the swap removes a live holder. The seed may also be a regression of that fix. The other two end as a member installs a record, like the bug in that entry.
