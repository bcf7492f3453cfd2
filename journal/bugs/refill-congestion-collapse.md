# Refill collapsed when many joiners shared a bottleneck

Found by `ramvault chaos --arrays 64 --sectors 3000000 --fill --rate 20000 --seconds 120`, seed 1, in its `host-failure` fault.

## Schedule

1. Fill 64 home arrays. All traffic passes one bottleneck, here the proxy's threads on a busy machine.
2. Kill the same 3 slots of all 65 arrays, as the loss of 3 machines would.

Observed: full redundancy after 68 s, and 1.36 million operations refused as unavailable although 10 voters of each array were
alive. The enclaves' resident memory rose from 19 GB to 49 GB, and 36 GB stayed. No answer was wrong.

## Cause

Each joiner kept 32 ranges open, and a range moves 12 messages of 53 KB. That is over 1 GB in flight for 65 arrays, which took
seconds to drain. A decoder repeats its fetch after 100 ms and a joiner its request after 400 ms, so replies that were only queued were
requested again, from more sources and through other decoders. The signer's frames waited in the same queues, until it
counted the members as unreachable. Pacing does not help: it limits when a range may start, not how many are late.

The simulator has no bandwidth limit, so it could not find this.

## Fix

- A joiner's window starts at 2 ranges, grows with each reply that takes at most 50 ms longer than its fastest, and halves when
  none does (`member/refill_window.rs`). It reacts to delay, not to timeouts, because a dead source or random loss
  is no reason to slow down.
- A decoder's fetch timeout is at least twice the moving average of its replies' latency.

The same command afterwards, with the cache array on its own proxy threads as well:

| | before | after |
|---|---|---|
| load average on 32 cores, from other work too | 75-85 | 180-290 |
| operations refused as unavailable, whole run | 1,362,518 | 264 |
| peak resident memory of the enclaves | 49 GB | 23 GB |
| time to full redundancy | 68 s | 76 s |

The time did not improve, on a much busier machine: 15 GB still has to cross the proxy. These are single runs, and the three changes were not measured apart.
