# Restoring lost bodies

## Problem

A [majority seal](majority-seal.md) keeps the version of every sector's last write, and not always its body. The cache array acknowledges with 10 shards and decodes from 7, so 4 losses can take an acknowledged write. A home loses nearly every body.
Copies exist in the signer's memory, in lines and in homes, but an older one would be a rollback.

## Which copy is current

| option | result |
|---|---|
| Every copy needs the header's version, and no open write, write-back or release of its sector. This was the design | It loses values that the signer has: a sector that 0.3.0 wrote has no header, so `keep_volume_in_memory` would restore nothing until its backfill. A hot sector always has an open write |
| Only a copy from outside memory needs that proof. Chosen | A value in memory is already the newest, by invariant 3, and a fenced signer's rewrite is refused or stores the same write. `a_signer_with_the_volume_in_memory_restores_every_sector_even_without_headers` is the counterexample to the first option |

So the proof is a stage of a load (`prove_copy`), and all copies are stored by `rewrite_sector`. The exclusion needs no lock: a load pins the entry, and each excluded event needs the entry's value, which then stays set.
Its one caller is a successor that finds a lost line and a copy in the home. A backup would be a second caller.

## What a live signer does

| question | options | choice |
|---|---|---|
| When has the cache array lost its quorum | At the first member report below 10 voters, or when it is reported unavailable | The latter. The former also follows a seal or a reconnection, and would send up to 280 MB each time |
| Does a copied line stay | An ordinary write-back releases it | It stays. 65,536 releases exceed `max_open_writes`, and would evict the hot sectors |
| Are the homes' copies enough | They are if the homes answer | No: dead machines take homes too, and those wait for an operator. Damaged lines are also rewritten in place |
| Open writes at a seal | Resend each, or only each sector's newest value | The newest. Resending the first of two would take the sector back until the second commits |
| When to look for missing headers | At each attach, or when members report some | On the report. A scan of 3 million headers is 1.9 GB by calculation, during the cold start |
| How to store a lost sector in a migration's target | A second flag in the counter, or the epoch's top bit | The epoch's. Release 0.3.0 would take the counter's flag for part of an earlier epoch's version, and report a deletion |

## Wrong guesses

- A standby's label check seemed to protect a restoring signer. With headers, every label is readable, so the standby fenced the signer that had the only copy. The owner's report now holds it back.
- That report seemed to arrive before the other checks end. `a_standby_does_not_fence_a_signer_before_that_has_restored_its_writes` lost the sector, so a standby now waits up to 250 ms for it. A takeover from a hung signer takes that much longer.
- The random schedules seemed to cover the rewrite of open writes. Its mutation survived 10,000 seeds, and has a scripted test.

## Measurements

One run each, with development builds on a shared machine.

| case | result |
|---|---|
| 6 cache members killed under 2,000 updates/s on 100,000 sectors | longest gap 124 ms, 161 unknown outcomes, every sector verified |
| `list-lost` on 3 million unwritten sectors in 4 homes | 1.4 s. Written sectors also need their headers decrypted, which was not measured at that size |
| 20,000 sectors of 0.3.0, upgraded, a new signer for 6 s, then 6 losses in one of 2 homes | all 8,911 lost sectors had a version |
| 100,000 random schedules with seals over model arrays | no failure |
