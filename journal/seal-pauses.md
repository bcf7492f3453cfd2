# How long a seal pauses an array

**Problem.** No call may take over 20 ms during a rolling upgrade, and two known pauses lasted up to 4 s: a handover between distant hosts, and the death of a proposer whose earlier seals had failed.

**Method.** `tests/simulator/fault_latency.rs`, in simulated time, so only the protocol's own waits count. The figures are the slowest call.

## Causes

| cause | change |
|---|---|
| A catch-up reply raised `stable`, which moved the start of the needed range and discarded the request. The next request first gave the writer 20 ms, although a sealed member stores nothing | Catch-up never waits during a level |
| The level decoded the omitted spares of every write above `stable`, one reply per round trip | An `Ack` says that the member has a successor or will leave, and the writer then sends every spare |
| Voters yielded to a proposer for 40 to 80 ms whatever its distance, and learned a longer time only from failed seals. A proposer's own phases lasted 300 ms | The probe measures the round trip, and `Prepare` carries it. Both times grow by it |
| That learned time reached 2 to 4 s, and also applied when the proposer had died | It is at most 250 to 500 ms once every member announces its round trip |

| scenario | before | after |
|---|---|---|
| home, rolling upgrade, round trip 0.2 ms | 18 to 21 ms | 0.9 ms |
| home, rolling restart | 16 to 21 ms | 0.2 to 1.0 ms |
| home, handover, round trip 30 ms | 180 ms | 150 ms |
| 100 ms | 600 ms | 500 ms |
| 200 ms | 2,025 ms, in 5 seals | 1,090 ms, in 1 |

The cache array has no spares and already had the later figures. The changes were not timed separately.

**Cost.** A home's writes carry 26 shards instead of 13 while one of its members has a successor.

## Options that were not built

- A heartbeat from the proposer instead of its round trip. It notices a dead proposer sooner, but adds traffic to a congested link, and keeps a proposer in charge that cannot hear its answers.
- A level that counts 13 primaries instead of 8 spares. A handover keeps only 12, so it would still decode four.
- The time since the start of the probe as the round trip. Each lost message would count as distance, so every transmission has its own id.

## What remains

A write that meets a seal waits five round trips: prepare, level, accept, the record and its resend.
A member that returns with a gap of at most 512 entries, of which the writer has dropped some, waits 20 ms before its catch-up. That delays calls only if three others fail at that moment.
