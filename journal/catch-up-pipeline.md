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

Before, the slowest call took 3.9 s, and 64,337 calls were refused. The first version took 0.47 to 0.95 s, and refused none in 3 of 5 runs and about 2,000 in the others.

**Wrong guess: that the window was too small.** It stayed at 8 to 14 parts, with latencies of 50 to 130 ms. But a fixed window of 31 was no faster:

| window | slowest call, ms | refused calls |
|---|---|---|
| adaptive | 469, 639, 954 | 0, 0, 2,381 |
| fixed | 553, 999, 709 | 0, 2,762, 0 |

The CPUs were 95% busy, a fifth of that in the delay line. The signer refuses calls once 16,384 are open, which is a stall of 0.8 s.

**The first loss detection was too weak.** It repeated a request once. `chaos` drops a tenth of the exchanges, and beside three dead members all seven holders are needed, so a second loss was common. It waited for a timeout of four times a latency that included the window's queue: 628 ms in one trace.
A request now records, for each peer, the newest request id at its last send, and is repeated whenever that peer answers a later one. That also replaced catch-up's `RequestTracker`.
With three losses in a row at every eighth part, the simulator's commit waited 493 round trips before and 24 after.

## Costs

- About 30 MB per enclave during a catch-up, and 80 MB if all 12 peers send the largest replies. The heap's allowance covers that.
- Replies share the link of a seal's messages, which can wait for the window's queue.
- A reordered reply causes a needless repeat.

## Not changed

- A partial catch-up, beside sectors of unknown version, still has one part at a time.
- Each laggard decodes for itself, and so moves eight times its bytes. One decoder for all laggards, as in a refill, needs a new message.
- A member without a path to the writer still needs one reply that reaches the end of its peers' logs.
