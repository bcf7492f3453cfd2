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
