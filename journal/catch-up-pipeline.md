# Several parts of a gap at once

**Problem.** A lagging member had one open request, and a reply ends at 96 KiB, so it gained about 150 writes per round trip.
A model tester paused three hosts for 4 s and then killed the enclaves of a fourth, at 20,000 updates/s. With a round trip of 20 ms, commits stopped for 3.6 s beside idle CPUs and links.

## Design

The first full reply starts a pipeline. It requests the later parts of the gap as ordinary `CatchUp` messages, which every release answers, under a [flow window](flow-control.md).

| question | choice | rejected |
|---|---|---|
| When is a part decoded? | When the frontier reaches its start, by the code that decoded the single request. An early reply is then equivalent to a delayed one, and `applied` is below every buffered write, so no erasure can cover one | On arrival: each proof, the skip barrier and the partial catch-up would need a second form |
| Which replies does a later part keep? | Only those that list its log | A refusal or a decline, which could be outdated when it enters a proof |
| How long is a part? | As many versions as filled three quarters of a reply in the last complete part, and at most twice the last length. The rest of a truncated part is requested before any further part | A reply of several messages, which needs a new protocol version |
| What bounds the buffers? | 32 parts per member. The members of an enclave share 48 beyond their first, about 30 MB | A fixed share: one busy home among 64 would get none |
| What finds a loss? | The link's order: an answer to a later request or probe. While a part is first, a probe follows after 20, 40, 80 ms and so on | See below |
| Two sources die | The first part times out and asks the others. The later parts then ask its suppliers at once | One timeout per part |

A buffered part is decoded in a step of its own, so the owner's messages pass between parts. A new record drops all parts, and keeps the window.

## Results

In the simulator, a commit that needs a member 128 replies behind waited 10 round trips. With one request at a time it needs at least 128.

The tester's schedule ran on 13 network namespaces behind a delay line of 20 ms, on 8 CPUs of a VM that also ran builds. Each laggard fetches about 250 parts from 8 peers, which is 150 MB.

**The target of no refused call is met only in some runs.** No run had idle CPUs.

| load average of the VM | code | slowest call, s | refused calls |
|---|---|---|---|
| 30 to 40 | before | 3.9 | 64,337 |
| | the first version | 0.64, 0.92, 0.47, 0.64, 0.95 | 0; 1,680; 0; 0; 2,381 |
| 100 to 175 | before | 5.5 | 117,850 |
| | with the later handling of losses | 2.0, 2.8, 0.58, 2.3 | 55,779; 81,007; 0; 45,953 |

Seven further runs under the higher load, of both versions, failed calls before the kill. One run with 10 ms refused 14,088 calls there.

`chaos --rate 16000 --arrays 2 --sectors 524288 --seconds 30 --seed 3 --faults delay-then-kill,frame-faults` **still refuses calls on that VM.** In its quietest pair of runs, the slowest update took 2.7 s before and 1.3 s with the first version, and 27,244 and 8,556 updates failed.
The later runs had a median of 0.1 to 0.7 s and up to 140,000 failures, and rank nothing.

**Wrong guess: that the window was too small.** It stayed at 8 to 14 parts, with latencies of 50 to 130 ms. But a fixed window of 31 was no faster:

| window | slowest call, ms | refused calls |
|---|---|---|
| adaptive | 469, 639, 954 | 0, 0, 2,381 |
| fixed | 553, 999, 709 | 0, 2,762, 0 |

The CPUs were 95% busy, a fifth of that in the delay line. The signer refuses calls once 16,384 are open, which is a stall of 0.8 s.

**The first loss detection was too weak.** It repeated a request once. `chaos` drops a tenth of the exchanges, and beside three dead members all seven holders are needed, so a second loss was common. It waited for a timeout of four times a latency that included the window's queue: 628 ms in one trace.
A request now records, for each peer, the newest request id at its last send, and is repeated whenever that peer answers a later one. That also replaced catch-up's `RequestTracker`.
With three losses in a row at every eighth part, the simulator's commit waited 493 round trips before and 24 after.

**Losses also shrank the window.** A part's latency included its repeats. In the simulator, with 12% of all messages lost, three dead members and a round trip of 2 ms, 30 seeds gave:

| a part's sample | median commit, ms | slowest, ms |
|---|--:|--:|
| The time to its decode quorum | 660 | 2,289 |
| The same, and a loss resets the probes' backoff | 671 | 2,071 |
| None if it was repeated. Few parts then have one, so the window never grows | 1,115 | 3,073 |
| **The time to the last reply that needed no repeat** | 475 | 824 |

Without losses that commit takes 153 ms, of which 138 pass before the first part is stored. In a trace, the laggards heard nothing for 97 ms of those, because the test drops their messages and reports no reconnect. They then waited 20 ms for the writer, and 20 ms for dead sources.

## Costs

- About 30 MB per enclave during a catch-up, and 80 MB if all 12 peers send the largest replies. The heap's allowance covers that.
- Replies share the link of a seal's messages, which can wait for the window's queue.
- A reordered reply causes a needless repeat.

## A failed attempt: the writer as the source

A laggard still fetches eight times the bytes that it missed. The signer has every line in memory, so it could send each shard once.

The attempt kept the newest write of each line that a member lacked, beyond the writer's tail. Once a commit had waited for a retry timeout, the writer sent those writes to as many laggards as the quorum needed, in a new message of protocol version 7.
It filled the gap from the top under a flow window, while the member's catch-up continued from the bottom. About 200,000 seeds kept every invariant.

In the simulator, with a gap of 128 replies and three laggards:

| round trip, ms | losses | dead members | commit before, ms | with the writer, ms | shards before | with the writer |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 0 | 1 | 38 | 24 | 2,688 | 149 |
| 20 | 0 | 1 | 200 | 140 | 2,889 | 1,373 |
| 2 | 12% | 3 | 414, median of 9 | 74 | 2,733 | 1,460 |

**Real processes showed no gain.** The tester's schedule ran with a round trip of 10 ms on 3 CPUs, of a VM whose load average was 100 to 170. Runs with and without the change alternated.

| updates/s, pause | variant | slowest call without, s | with it, s |
|---|---|---|---|
| 4,000, 10 s | as above | 1.4, 1.4, 1.4, 3.1 | 1.8, 1.0, 3.1, 2.7 |
| 2,000, 15 s | as above | 1.3, 1.6 | 2.3, 1.6 |
| 2,000, 15 s | a member pauses its catch-up while parts arrive | 0.5, 0.5 | 1.9, 1.7 |
| 2,000, 15 s | the same, with a window of at least 16 parts | | 2.9, 1.5 |

In the runs with counters, the writer supplied at most 3,700 of a member's 18,500 writes. The cause was not traced. The other laggards' replies still fill the CPUs, and the writer sends nothing to a member whose acknowledgments are 0.5 s late.
A released message is permanent, so the change was dropped. Measure it on idle or separate machines before another attempt.

| other option | why it was not built |
|---|---|
| A longer tail | It resends every overwrite of a hot sector, and keeps those bodies in memory |
| One decoder for all laggards | It moves 9 shards instead of 24 for three laggards, and 7 instead of 8 for one |
| A commit counts members that have a gap | A promise reports only a contiguous position, so a seal could roll that commit back |

`a_commit_after_a_pause_and_a_crash_waits_for_little_more_than_the_missed_shards` is expected to fail.

## Not changed

- A partial catch-up, beside sectors of unknown version, still has one part at a time.
- Each laggard decodes for itself, and so moves eight times its bytes. One decoder for all laggards, as in a refill, needs a new message.
- A member without a path to the writer still needs one reply that reaches the end of its peers' logs.
