# The chaos runs forgave failures within the fault limit

Model testers found these by reading the checks, after CI had passed on code with many bugs.

| what passed | cause | now |
|---|---|---|
| `Error::Corrupt` | The checker ignored every refusal but `Lost` | `ReportedCorrupt` |
| A signer that refuses for ever | The final read used a fresh signer, and wrote nothing | After each round, the signer must succeed in the operations that failed |
| A cell that is never repaired | Its member was killed after 2 s | The round waits for two passes of the scrub, and fails |
| An exit in a targeted slot, between rounds, or under frame and signer faults | Only the other slots' process ids were compared, around faults of arrays | Each slot's restarts are compared with its kills |
| A voter that a host ends, in the operations run | The slot refilled before the check for convergence | `operations/exits.rs` |
| Two slots that refill at once | A member's report shows only its own refill | Consecutive samples are compared |

The scrub period of a small chaos run fell from 120 s to 3 s, because a round now waits for the scrub. At 3 million sectors it is unchanged.
A run no longer changes the unused bytes of a cell that was never written, which no member reads.

## Planted bugs

Each ran once, in a patched build.

| bug | result |
|---|---|
| For 4 s, members withhold the shards of odd sectors | `ReportedCorrupt` |
| A writer ignores all messages after its first disconnect | `NoProgress`: the signer still refuses |
| Members mark no sector as damaged | `NoProgress`: 51 cells are not repaired |
| A third of the joiners abort when they would vote | `UnexpectedExit`: 4 exits, expected 2 |
| A restarted host kills the enclaves that it adopts | `UnexpectedExit` in the operations run |
| Two members of a large array are killed from outside, in an unchanged build | `NoProgress`: two slots refill at once |
| The library fails one call as `Lost`, or as `Corrupt` | `ReportedLost`, `ReportedCorrupt` |
| The library refuses all writes after its 500th call | `NoProgress`: the signer still refuses |
| A host kills an upgrade's successor once it votes | `UnexpectedExit` in the operations run |

CI runs `a_second_exit_in_a_killed_slot_is_a_violation` and `an_exit_of_a_voter_without_a_cause_fails_an_operations_run`, and `history/tests.rs` has the `Corrupt` case.
The two `NoProgress` checks take 90 s to fail, so CI has no test of them.

## What the checks still forgive

- Any exit in the slot of a `clone` fault, because the clone competes with the slot's processes.
- In the operations run, a clean exit on a standby of a host that a `move` named, on a host that lost power or was named by a `move` or a drain in that round, or of a release that was upgraded in it. At first that excused the whole slot, its successors and crashes; `operations/exits/tests.rs` has these cases.
- An exit on a partitioned host or on a standby, if a swap and no refill replaces the voter.

The operations run now also restarts daemons with old and damaged state files, and has `--large-domains` for 3 members per domain. Each round also damages a host's builds and other files, crashes or forks the signer, and tries `down` under it. These steps have a generator of their own, so each seed keeps its other steps.
The run ends with an interrupted `migrate` under faults and `down`. It still lacks an interrupted `create`, `migrate_to`, and the damage that needs an operator: to keys, a drain or `layout.json`.
