# `serve`: gRPC for signers in other languages

**Problem.** Outside Rust there was only NBD, which has no conditional write. A remote interface adds a failure that the library lacks: something between the caller and the volume may send a request twice, or late.

## A write starts at most once

gRPC clients retry on `UNAVAILABLE` if a service config or an interceptor says so, and a broken connection has that status although the write may have committed.

| option | why not |
|---|---|
| Tell users to turn retries off | A default elsewhere then spends twice |
| Allow only conditional writes | My first design. The repeat cannot apply, but it fails with `Conflict`, which means "no effect". The update loop reads again and debits a second time. A lost sector also needs an unconditional write |
| Refuse requests with `grpc-previous-rpc-attempts` | Interceptors and hand-written loops do not set it |
| A table of client-chosen request ids | An evicted id and a restarted server both look like a new request. It needs a clock or a session as well |
| **Single-use tickets that the server issues** | One bit each. An old or foreign ticket is recognized as such, and an update gets one with its read |

The ticket is checked before every other refusal, because `Fenced` or `Overloaded` for a second attempt would claim that the first had no effect.
It is not given back after a refusal: an earlier attempt may still wait in an abandoned connection, and would then apply after its caller was told that it never will. The price is that a configured retry turns a definite refusal into an unknown outcome.

In the library, a later read settles an unknown outcome. Over a socket the write can arrive after that read. So a read can revoke tickets, and the lock of the tickets is held until a write is submitted. A read also [waits for a submitted one](bugs/revoking-read-overtook-a-queued-write.md).

## An update without a lock

The library's `update` locks the sector while the caller decides. A remote caller can stall, so `serve` uses a read and a conditional write. A normal read waits for a confirmation from the cache array, which the write's commit makes redundant. `MODE_TENTATIVE` skips it, as `update` does.
It is built on `update_many`, whose function runs on the volume thread. With `update`, the lock would last until the future is polled, and HTTP/2 flow control lets a client delay that.

## Plaintext in other libraries' buffers

`hyper`, `h2` and `prost` do not wipe. A second binary with the wiping allocator would be a third program to install, and that allocator for every command would make `bench` differ from a default program. So the binary's allocator has a switch, which `serve` sets. Buffers that a live connection reuses remain.

## Threads and windows

The VM and the volume are those of the [table below](#performance), with one run per row. The library had a p50 of 0.57 ms and a p99 of 1.2 ms.

| variant | 20,000/s: p50, p99 in ms | its gRPC cores | peak of one stream | of three |
|---|---|---|---|---|
| One runtime of 4 threads | 1.19, 2.9 | 0.96 | 55,000 | 102,000 |
| **4 runtimes of one thread (kept)** | 0.95, 3.1 | 0.64 | 52,000 | 95,000 |
| and no confirmation after a tentative read | 0.96, 2.9 | 0.66 | 64,000 | 94,000 |
| and 256 KiB frames with 8 MiB windows | 0.92, 3.1 | 0.60 | 65,000 | 112,000 |
| One thread that always polls | 0.73, 2.6 | 1.02 | 75,000 | 70,000 |

A stream is two tasks, which work stealing moved between threads. One thread per connection saves a third of the CPU and 0.2 ms of the median, as in three pairs on a shared VM. It lowers no p99.
I expected the tentative read's confirmation to delay the write. It does not, because it holds no lock. Larger windows may add 18% to the peak, but let each of 256 connections buffer 8 MiB; larger frames alone were not tried.
Polling costs a core per worker, and misses the target too.

The tail's cause is not established. An update has four socket crossings and two more handoffs than in the library, and `serve-load` has one thread too. The background load may also have overlapped these runs.
At the peak, the worker's profile is flat: about 20% in the allocator and 10% in `memmove`.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Performance

The target is an update p99 within 1 ms of the library's. With 3 million loaded sectors at 20,000 updates/s, three runs of 8 s had 2.3, 2.2 and 2.3 ms, against the library's steady 1.3 ms. So it is at that limit.

Soon after the attach it is missed. Each figure below is one run of 1 to 3 s, with all processes on one idle 32-vCPU AMD EPYC VM,
on `up --arrays 48 --sectors 400000`, filled. The clients started 1.5 s after the attach, and `bench` warmed up for 2 s.

| client | updates/s | p50 | p99 |
|---|--:|--:|--:|
| The library: `ramvault bench --rate 20000 --verify` | 20,000 | 0.57 ms | 1.1 to 1.2 ms |
| One `Execute` stream: `serve-load --rate 20000` (two runs) | 20,000 | 0.95 to 1.0 ms | 3.1 to 3.5 ms |
| The same with `--rate 0 --depth 512` | 52,000 | 8.9 ms | 20 ms |
| Three of those, with `--distribution uniform` | 95,000 | 15 ms | 23 ms |
| Python: `time_updates.py` | 600 | 1.6 ms | 2.4 ms |
| The same with `--processes 16` | 7,500 | 2.1 ms | 3.2 ms |

A connection uses one of the server's four threads, so open several for a higher rate. Concurrent updates of one sector conflict and repeat: with 8,192 open updates on 4,000 hot sectors, one stream reaches 36,000/s.
