# The chaos harness

The simulator checks the state machines. This harness checks what it cannot: the transport, the supervisor, the library's
threads, real memory, and bandwidth. Both bugs that it found were of the last two kinds (`bugs/scrub-misses-stale-cell.md`,
`bugs/refill-congestion-collapse.md`).

## Who records

A signer that records its own history loses the tail when it is killed, and the tail is the interesting part. It could write each call
synchronously, at one system call per operation, and the histories would then need a common clock. Instead one process
records a call, then sends it to a signer process over a pipe. The order of events under one lock is the clock. The cost: intervals are
wider by two pipe hops, which can hide a violation shorter than that, and the report's latency is not the system's.

## Checking 43 million operations

30 minutes at 24,000 operations/s do not fit in memory, and `porcupine-rs` answers only yes or no, without a final state.

- **Cut at quiet moments.** A hot sector never has one. Rejected on paper.
- **Cut by version** (chosen). A step that returned before the oldest open call began settles its version: everything
  open or future must come at or after it. The steps through that version are checked and replaced by one value.
- **Let porcupine search.** It tries operations in call order, so one write linearized too early costs a search over the subsets of the
  k operations that overlap it, and a stall makes k several hundred. Rejected on paper. Each step instead carries its rank in version order, and
  porcupine checks real-time order and register semantics along that one order. This accepts no history that is not linearizable. It
  rejects a linearizable one only if versions do not grow, which is itself a promise.
- **Unknown outcomes** enter a window only once their value is read. An unread one is kept until a later signer accesses the sector.
  The first version gave it that access as its return time. A test showed that this accepts an orphan that appears just
  after the successor's read, so the rule is now stated on the version order.

## Does it catch anything?

Three defects were put into the volume layer, one at a time, and `ramvault chaos --seconds 40` was run on each.

| defect | first version of the faults | now |
|---|---|---|
| writes bypass the update lock | `DoubleSpend` in a 2 s run | not rerun |
| a read returns an uncommitted value | missed: a killed signer's last writes had reached all members, and were rolled forward | `DoubleSpend` in a 7 s run, since they reach only 4 members before the kill |
| reads are not confirmed | missed: members told the old signer at once that it was fenced. Partitioning it was not enough, probably because its hot sectors waited for writes | `FencedSignerServed` in a 2 s run, since it reads 16 cold sectors before and after the attach |

## The proxy

It is one mio loop per thread with edge-triggered readiness, and forwards whole frames.

- The `chaos` process grew by 11 MB/s at 845 enclaves. The first guess was the 32 KiB that each of 12,000 directions kept, and idle
  directions now keep none, but the growth stayed. `smaps` showed about 250 malloc arenas of up to 8 MB each, and growth only while statuses
  were polled. Each status request runs on new threads, which glibc gives its arenas in turn, and each arena keeps its peak. The growth
  slowed to 4 MB/s and had not ended after 214 s. The binary has since moved to mimalloc for other reasons. With it the process stays between 1.46 and 1.51 GB
  from the 10th to the 143rd second (64 arrays, 65,536 sectors, 1,000 updates/s, 307 faults).
- With shared threads, the cache array's frames queued behind 64 refills, which no real network with separate links would do. It has its own threads now.

## Tests that were wrong

| test | mistake | now |
|---|---|---|
| vacant slots | expected `spare_count <= spare_limit`, and saw 4,224 of 4,096. The writer pauses at the limit with writes already sent | the limit plus one window |
| orphans, rollback | took dropping a `Volume` for a crash, but that finishes its open writes | SIGKILL of a signer process; or a close while its frames are dropped |
| orphans | once saw no rollback. Any provisional write ended its wait, probably an earlier line release that all members had | waits for 64 |
| erasure, orphans | held the home's frames before the home had attached, which happens after `attach` returns | an operation on the home comes first |

The frame-fault test at 20,000 updates/s failed once, with 15,936 updates not sent and none refused or wrong. It ran beside a full-size
chaos run at a load average of 240 on 32 cores. At a load average of 54 it passed with no failed update.
