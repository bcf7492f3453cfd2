# A recovery discarded the table of a filled successor

**Found by** a model tester, by reading.

**How it showed.** A home lost four members, one of which had a ready successor. Nine voters and that table decode every sector. The majority seal vacated the slot, the successor wiped itself, and every sector at rest was lost.

## Options

| option | verdict |
|---|---|
| Swap the candidate in, as a voter | No. It lags behind writes that 9 voters may not decode, and the joiners' refill would wait for its answer. No hold vouches for its table either |
| List it as a joiner that keeps its table | Not enough. The other joiners prove the sectors lost while it refills, and reads refuse until their repairs retry |
| **The same, and its `FetchDeclined` carries its shards** | Chosen. A committed version's shard is valid whoever holds it; only naming the newest version takes voters |
| Every joiner supplies what it has refilled | No. After six crashes each decoder would get six nearly empty tables per range |

The same rule replaces the exit of a candidate whose own `Join` was granted.

## Two more ways to lose that table

- A ready candidate that reached no hold within 10 s exited, so that a new one could start at the holds. Without a read quorum none can, and the operator's `recover` comes later than that.
- `declare-dead` ended every candidate with shards. It now ends only one that still fills.

## Limits

- The seal lists only a candidate whose request reached the proposer in the last 3 s. One that is cut off is lost like a cut-off member that the order names.
- A candidate that sees a `stable` beyond its log still exits, because erasure covers it.

**Tests.** `schedules/majority_seal/retained_tables.rs`. The sweep prefers to kill members that have a filled candidate, and counts `retained_tables`.
On real processes, once with dedicated and once with shared enclaves, an interrupted `upgrade` left a filled successor. Its incumbent and three other members of the home were killed, and after `recover` 12 s later all 50 written sectors read back.
