# The structure of the member, and one of each mechanism

## Problem

`Member` had 55 fields, and each of the 38 files with an `impl Member` could change any of them.
A reader could not tell which code may set a field without a search of the whole directory.
Backoff, leases and the detection of a lost request were written again wherever a fix needed them.

## Method

No step was to change behavior, a message or a stored format. The simulator is deterministic, so two binaries must print the same:

```sh
ramvault simulate --seeds 3000                 # the sum of every counter
ramvault simulate --hosts --seeds 100
ramvault simulate --seed $seed --trace         # for seeds 0 to 149, compared by digest
```

| step | counters | traces |
|---|---|---|
| file moves and renames | identical | each differs. In the one that was read, only the line that prints the scenario does, whose field has a new name |
| private state | identical | identical |
| `Backoff`, `Lease`, `RequestTracker` | identical | identical |
| the simulator's crate, `roaring` | identical | identical |

No step changed a timer, so none needed a new sweep. The simulator does not run the transport, the enclave's listener, the NBD server or the host's daemon.
Their delays and lifetimes keep their values, and only their own tests cover them.

## Groups

| group | state |
|---|---|
| `storage` | the table, the spares, the provisional entries, and the copies of labels and headers |
| `replication` | the link to the owner, its deferred reads, and the hold for queued replies |
| `seal` | the acceptor, the proposer, the reasons for a seal, and the tag check of a leave |
| `recovery` | catch-up, gathers, refill, prefill, repair and scrub |
| `membership` | the peers, the candidates, the failure domain, and how a blank enclave joins |

Each group's struct is in its `mod.rs`. Its fields and its submodules are private, so the compiler rejects an access from another group.
`Member` keeps the configuration, the role, the record, the watermarks and the outputs, which every group reads.

Four groups were planned. The owner's link fitted none: `Storage` needs neither a clock nor a message, and would have needed both.
The count of accesses also moved code. `forced_level.rs` changes only the state of catch-up and repair, so it is in `recovery`.

Declined: methods of each group that take a context and return effects, in place of `impl Member`. A store cancels gathers, and a gather's end stores,
within one input. Effects would have to be queued, which changes their order, and so the traces could no longer prove the change.
The groups therefore still call each other, through the methods marked `pub(in crate::member)`.

## Mechanisms

| type | replaces |
|---|---|
| `Backoff` | 10 formulas: the protocol's, two of refill, the proposer's yield, the dialer, the transport's probes, the listener takeover, the restart after a crash, the repair budget and NBD |
| `RetryTimer` | 5 pairs of a deadline and an attempt count |
| `Lease` | 16 expiry times: 10 in the member, 1 in the writer, 1 in the transport and 4 in the host |
| `RequestTracker` | the probes of catch-up, of a gather, of a refill's range and of the writer's reads |

A `Backoff` has no state, because the users count attempts differently: catch-up carries its count across segments, and a refused dial counts as 7.
Catch-up, repair, prefill and the status exchange move their deadlines for other reasons too, so they use the formula without `RetryTimer`.

The first guess was that `RequestTracker` could have one rule, "any later answer proves the loss". That holds for the writer's stamps, which only rise.
A member's `ProbeReply` may answer a survey, whose id is `u64::MAX`, and a gather's probe reuses the id of its request. So the caller says which answer counts.

Results that are cached for a time, such as a survey's answers, are not leases: nothing renews them, and their time is also a measurement.

Declined: one candidate that fills and then swaps, in place of joiners, successors and standbys. A joiner is listed before it fills and takes live writes,
and a candidate is listed afterwards. Members of 0.3.0 send `Join`, and a majority seal lists candidates as joiners. One path would be a new protocol with its own proof.

## Names

`Genesis::founders`, `ArraySpec::founders` and `GenesisError::FounderCount` are public names of 0.3.0, and stay. The serialized names `obstacle`, `companions`,
`greeting`, `WrongGreeting`, `junk_count` and `StartFounders` stay through `#[serde(rename)]`.
A cancellation is `LeaveCondition::NotVoter`. It is still encoded as a margin of 255, because a host must be able to cancel a member in an enclave of 0.3.0.

## Crates

`roaring` replaces the hand-written `SectorSet`. Nanoseconds per operation on 2^20 sectors in scattered order, as the best of 5 runs on a busy machine:

| operation | map of words | `roaring` |
|---|---|---|
| `contains` and `remove` in an empty set, as for each write | 2.8 | 1.1 |
| `insert`, the first 50,000 | 67 | 77 |
| `insert`, all | 64 | 13 |
| `contains` in a full set | 66 | 5.7 |
| `remove` | 56 | 12 |
| `len` of a full set | 0.6 | 11 |
| find and remove the lowest | 63 | 177 |

The slower operations run once per repair or status, or beside the read of a sector. The cost is one more dependency in the enclave, of about 16,000 lines with its tests.

`procfs-core` parses `statm` and `smaps`. The other readers of `/proc` stay. Each takes one field or one suffix, and must work although another line is unknown or is not UTF-8:
any local process can put such a name in `/proc/net/unix`. The log already uses `tracing-appender` for its thread. That crate rotates by time only, so the rotation by size stays.

The simulator is now the crate `ramvault-simulator`. It had no import from the rest of the harness, but a change of the protocol rebuilt the host, the library, the transport
and the gRPC service before a simulator test could run. The rest of the harness stays one crate: chaos runs use the proxy, the history checker and the fleet, and the CLI links all of them.

## Duplicated code

A search for runs of 6 equal or like lines found 169 pairs, of which 152 are alike only in shape. The one copy of product logic among the 50 largest was the paging of `list-lost`
and `list-unverified`, which now share it. The others are signatures, lists of arguments, and the setups of tests that are meant to be read alone.

## Mutations

`scripts/run-mutations --check` shows only that a pattern matches. A type check of all 485 mutants found two that earlier changes had broken, and that would have ended a mutation run:
`one-gather-proves-loss` and `unverified-copy-replaces-lost-home`.
