# The commit path: cache array, quorum and batching

`ramvault bench --op write --rate 20000`, one value per run. `polling-and-affinity.md` has the method and the noise. Each row changes one setting.

| configuration | p50 us | p99 us | cores |
|---|---|---|---|
| defaults: 10+3 cache array, commit at 8, 8 eager members, 3 open entries | 542, 376, 453, 554 | 1,377, 927, 1,039, 1,691 | 4.7 |
| `--write-routing always-direct` | 1,411 | 7,031 | 20.3 |
| `--commit-quorum 10` | 464, 593, 639 | 1,653, 1,414, 2,447 | 5.2 |
| `--eager-members 13` | 420 | 1,265 | 5.2 |
| `--max-open-entries 1` | 340 | 956 | 4.6 |
| `--max-open-entries 99` | 420 | 1,047 | 4.7 |
| `up --cache-parity 5` | 711, 558 | 2,121, 1,783 | 4.5 |

## Cache array against direct writes

The cache array is the largest gain: a fifth of the p99 on a quarter of the CPU. Members received 65,000 messages per second instead of 300,000.

A fallback to direct writes at 256 uncommitted writes was metastable. A stall of 13 ms reached it, each direct write then woke 13 processes, and that prolonged the stall. The threshold is now 4,096.

## Commit at 8 against 10

Waiting for 10 had a higher p99 than each default run beside it, by a fifth or more, and cost 0.5 cores. It also needs every remaining member once 3 have failed. The default is 8.

## Eager and lazy members

Sending at once only to the 8 members that a commit needs, and to the rest within 1 ms, saves 0.5 cores at the same latency. If an eager member stops, a commit waits for at most that 1 ms.

## Open entries

On loopback the limit makes no measurable difference. On a slow network it makes entries grow with the round trip. A limit of 1 would add up to a round trip of waiting there, so the default is 3.

## A 10+5 cache array

It commits at 10 of 15 and survives 5 losses. Its p99 was about 1.5 times as high. The default stays 10+3, which also matches the homes' tolerance.
Choose 10+5 where losing the whole volume to a fourth failure matters more than half a millisecond.

## Later

The cache array of a new volume commits at 10 of 13, with a code that needs no spares. `commit_quorum`, `eager_count` and `lazy_delay` are gone; c2e51284 has them. See [commit-bytes.md](commit-bytes.md).
