# Volume rules: departures from the first design, and how they were checked

The first design of the volume left several cases open. `docs/volume.md` has the resulting rules; this entry has the reasons.

## A write can depend on an uncommitted value, but only in the same array

One sector must take 50,000 updates/s, and a round trip takes 200 us or more. So an update has to read the newest *assigned* value. That is safe while
both writes are in one array, which commits in order. The first design also let a line write follow an uncommitted direct write:

1. A direct write assigns version 2.2, and the home is silent.
2. A batch that expects 2.2 commits in the cache array and is acknowledged.
3. The signer crashes. Version 2.2 was never stored, yet an acknowledged write depends on it.

One can argue that this history is linearizable, with the first write taking effect just before the second. But then an acknowledgment rests on a write
that no array committed, and an exact check against the arrays' contents is impossible. Now the line write waits for the direct one. That costs one round trip, only at the switch.
A single write stays direct instead of waiting.

## Writes queue behind an update

In the first design an update ended with a conditional write, so a concurrent `write` could make it conflict. The caller would have needed a retry loop and a function that can run twice.
Now every write takes the sector's lock, and an update cannot conflict. The cost: a function that never returns blocks writes to its sector until `operation_timeout`.

## `wait_erased` checks the version, and starts the write-back itself

The first design waited "until the sector has no line, or that version or a newer one has been sent to its home". Counterexample: a discard ends with an unknown outcome and is rolled back.
The successor calls `wait_erased` with a version that never committed. The sector has no line, so the call succeeds while the key is still the sector's value. Now the sector is read first,
and a version newer than its own is refused. The call also sends the write-back at once instead of waiting up to 1 s for the timer.

## Lines are released by a discard, always

The first design also allowed release by reuse. A clean line that waits for reuse blocks direct writes of its sector, and every attach would read and write back a full cache.
One entry of discards per write-back batch carries no shards. The line is reusable as soon as that entry is *sent*, because the cache array commits in order.

## Smaller changes

- Homes attach while the lines are read, not afterwards. The lines cannot change once the cache array is attached, and nothing is served until both are done.
- An unavailable home refuses reads of its sectors even if they are in memory. Serving them would be correct, but whether a read works would then depend on the read cache. A lost home is [the exception](bugs/lost-home-hid-the-last-copy.md).
- Placement is a keyed rotation of each row of `home_count` sectors, not a format-preserving cipher. It is a permutation by construction, needs one SipHash and no cycle walking,
  and fills the homes exactly. Strides of 1 to 65,536 put 850 to 1,150 of 64,000 sectors on each of 64 homes.
- The first draft counted unfinished `stable` waits against `max_open_writes`. One slow member stalls `stable`, so repeated `wait_erased` calls would have blocked all writes. They have their own limit.

## The check

`tests/volume` reads each sector's true history from the model arrays and checks every result against it.
1,000,000 seeds with faults (112 million operations) and 1,000,000 with delays alone (113 million) found no violation, in 256 s on two threads.

To test the checker, each rule was removed in turn. The random schedules caught all 19 within the default 10,000 seeds:

| rule removed | first failing seed | symptom |
|---|---|---|
| homes attach with the decided epoch | 3,984 | a sector goes back |
| wait for the home's attach | 14 | command before attach |
| release only after the home commits | 0 | a sector goes back |
| release only if not written again | 0 | a sector goes back |
| write back only committed values | 3 | a sector goes back |
| confirm a read | 2 | a fenced writer answers |
| wait for the commit of a read's value | 0 | a version that was never stored |
| take a confirmation that is not yet sent | 136 | a fenced writer answers |
| confirm a direct write | 200 | a fenced writer answers |
| no direct write during a release | 29 | a version that was never current |
| no line write behind a direct write | 8 | a version that was never current |
| fail on an unreadable line | 45 | stale read |
| a load yields to a newer write | 0 | stale read |
| a discard waits for the home | 0 | no tombstone at the home |
| `wait_erased` writes back | 6 | old value remains |
| `wait_erased` waits for the cache array | 0 | old value remains |
| `wait_erased` checks the version | 0 | old value remains |
| a sent write times out as unknown | 1 | effect after `Unavailable` |
| writes take the lock | 0 | an update replaces another version |

The first is rare in random schedules, so it also has a scripted test.
