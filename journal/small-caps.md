# Reaching every cap in the simulator

## Problem

A million seeds missed a loss behind a queue of 4,096 sectors, because simulated arrays have at most 33. Every other constant cap was just as far out of reach.

## Options

| option | verdict |
|---|---|
| Larger arrays | The oracle scans a member after every step, so its cost grows with the sector count, and 4,096 sectors are over 100 times the largest array |
| Small constants behind a Cargo feature | The enclave and the simulator are built from one package, so features unify |
| More settings | The host supplies a member's settings, and could then remove its memory bounds |
| A `Limits` field that deserialization skips | Chosen |

A mark is a thread-local counter, like TigerBeetle's. Counters in each state machine would have needed `&mut self` at predicates, and would be lost with each dropped signer.

The counters were first in the protocol crate, behind the `inspection` feature. Cargo unifies features, so `cargo build --release` put them into the enclave; only a build of that package alone was checked.
Unifying per package needs a nightly Cargo, and a second copy of the protocol crate would give the harness two incompatible sets of types. So the counters moved to the harness, and a mark calls an observer that only the simulator sets.
The rule for a feature is now that it may add only functions that the enclave never calls, which the linker drops. A test checks the symbols of an enclave built with every feature.

## What it showed

The sweep has 28 marks. 20,000 seeds took 24 s on 6 threads, and hit the rarest, `cap_repair_sectors`, 134 times. At first it and `cap_open_stable_waits` had 27 and 25 hits, too few
for a test of 5,000 seeds, so the adversary now also damages whole tables, and some workloads mostly wait for erasure.

| failure | cause | outcome |
|---|---|---|
| 12 of 158 seeds made no progress | An empty catch-up reply already exceeded a byte limit of 1, so no reply had an entry | A reply always has one entry. Not reachable at 96 KiB |
| 2 of 3,032 seeds kept a spare at or below `stable` | Spares are erased in steps, and a damaged cell had hidden an old one from its overwrite | `bugs/status-overstated-erased-spares.md` |
| 15 of 933 seeds made no progress | The drawn cap on provisional writes was below the workload's largest batch | A fault of the draw. I first blamed a member's cap below the writer's window; the writer now takes its window from the same limit |

A member's cap on provisional writes can be filled and not exceeded, because the writer's window is the same. Its mark counts full members, and a scripted test exceeds it.
