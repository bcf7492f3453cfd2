# Fewer bytes per commit

**Problem.** The signer's link limits the main job, and 0.1.0 sent more when that link was congested. A cache entry had all 26 shards (10.8 KB), or 13 while a detector saw congestion.
A late member then made the writer send whole entries again, with spares: up to 39 shards. The target was 9 KB per update in all, at any load.

## The two designs

| | count the shards of a (26, 10) code | a (13, 7) code |
|---|---|---|
| commits when | the shards without the 3 largest holders are 10 | 10 members have it |
| shard bytes, healthy | 8,320 with 7 spares; 7,488 with 5 | 7,904 |
| late members that cost no time | 2; 1 | 3 |
| shard bytes with 1 member dead; with 3 | 9,984; 8,320 | 7,296; 6,080 |
| memory per line and member | 456 | 648 |
| decodes at rest after | 3 losses | 6 losses |
| applies to | every array | a new cache array |

Both are built. The first also replaced the three spare policies, the congestion detector, and resending an entry.

## Measurements

`ramvault bench` with its defaults (20,000 updates/s, 90% on 1%) for 12 s, on 600,000 sectors and 8 homes over loopback. The cells are `sent_bytes_per_operation`, one run each.
Members of every array were paused from second 1 to 11, and a paused member is sent nothing after 0.5 s. Other jobs loaded the machine, so the latencies of these runs mean nothing.

| cache array | healthy | 1 paused | 3 paused |
|---|---|---|---|
| (26, 10), the old policies and items (d114b054 with 96dbb718 reverted) | 10,408 | 12,150 | 12,918, and 18,427 refusals |
| (26, 10), counted, margin 2 (ab5f6d4d) | 9,139 | 11,056 | 9,550 |
| the same, margin 1 | 8,338 | | |
| **(13, 7)** (ab5f6d4d) | **8,805** | **8,828** | **7,688** |
| margin 2, before the fix below (d114b054) | 9,172 | 9,385 | 9,449 |
| (13, 7), before that fix | 8,857 | 8,466 | 7,430 |

On 13 storage VMs and a signer VM, with relays, 1 million sectors and 64 homes, in alternating runs of 6 s at d114b054. Both rows have a (13, 7) cache array, so they show the home rule and the shorter items alone.
Such short runs include the cold start, which adds reads and write-backs.

| | runs | bytes per update | p99, ms |
|---|---|---|---|
| the old policies and items | 3 | 9,767 to 10,623 | 33, 38 and 347 |
| the count, and 3-byte items | 11 | 8,971 to 9,685 | 29 to 40 in eight; 64, 111 and 150 |

The bare messages had a p99 of 110 ms before those runs and 12 ms after, so the latencies do not separate the rows. That series was meant to compare the two codes, but a mistake in its setup gave every volume the same one.

The two codes were then compared at 27d22b3, as two volumes of 3 million sectors on the same 13 machines, in alternating runs of 10 s from the attach. The slow machine added 50 ms to all that it sent.
The network was congested: the bare messages before each pair had a p99 of 9, 15 and 20 ms, and of 47, 35 and 27 ms with the slow machine.

| state | cache array | p50, ms | p99, ms | median second's p99, ms | bytes per update | attach to first commit, ms |
|---|---|---|---|---|---|---|
| healthy | (13, 7) | 21, 16, 20 | 77, 51, 110 | 54, 40, 51 | 8,652, 8,617, 8,634 | 528, 427, 492 |
| healthy | (26, 10), margin 2 | 28, 16, 26 | 93, 72, 102 | 77, 46, 65 | 9,067, 9,110, 9,052 | 1,545, 1,271, 1,274 |
| one slow | (13, 7) | 33, 21, 26 | 184, 158, 165 | 83, 54, 65 | 8,764, 8,791, 8,782 | 634, 565, 634 |
| one slow | (26, 10), margin 2 | 67, 45, 33 | 179, 162, 106 | 121, 95, 75 | 10,502, 10,282, 10,229 | 2,261, 2,134, 2,125 |

The p99 of a whole run does not separate the codes. That of (13, 7) comes from its first seconds, probably because it serves while it loads the lines; (26, 10) has no labels, and loads them before its first commit.
The median second favors (13, 7) in all six pairs, by 1.15 to 1.8 times. A slow member costs it 2% more bytes, and the counted code 14%. A quiet network was not measured.

**Decision: (13, 7) for a new cache array.** It is the only one under 9 KB in every state, it tolerates the most late members, and nothing in it depends on a timer. Margin 1 is smaller while all is well, but a second late member then costs 10 ms and a round trip.
The price is 13 MB more per member at 65,536 lines, and a commit waits for the tenth answer, which [cost a fifth of the p99](commit-path.md#commit-at-8-against-10) against the eighth on loopback.
Homes keep (26, 10), because memory matters there, with margin 0. An existing cache array gets margin 2, and misses the target.

## Smaller parts

- An entry's item was 16 bytes and is now one varint of about 3. That is 169 bytes per update, by arithmetic.
- A message's header is about 55 bytes with its frame. Delta coding would save about 8, shared by a whole entry, so it was not built.
- Shards of 596 bytes would save 156 bytes per update, but a length that is no multiple of 32 takes the codec's scalar path, and the padding holds the line's label.
- `commit_quorum`, `eager_count` and `lazy_delay` are gone; c2e51284 has them. The first was only ever worse. [Lazy members](commit-path.md#eager-and-lazy-members) saved 0.5 cores at the same latency, but hid only members that the quorum of 8 left out, and a commit now counts on 10 or more.

## What failed

**Letting a committed entry do without spares for good.** With a dead member `stable` stops, and `protected` needs the spare of every entry above it. The first version measured `protected` from `commit` instead, so that an outage cost 16 or 20 shards per write and not 24.
It passed 60,000 seeds, and [lost durability](bugs/level-counted-single-shards.md) in 4 of the next 300,000. Now all members get spares while one is silent. That is the difference between the rows before and after the fix.

A safe form needs a third position: the versions that are durable among the members that have *applied* them, which a distant install cannot erase. It would save about 400 bytes per update while one machine is down, and 1,700 on an existing cache array. It is not built.

**A member of unknown version.** The writer counts shards only once every member has acknowledged in version 2. A signer that attaches while a machine is down therefore sends all spares until that machine answers or is replaced.
