# Each lost sector slowed the healing of a reboot by 11 ms

**Found by** a model tester with the record checker, on real processes.

**How it showed.** A home had 44,823 lost sectors after `recover`. One machine rebooted, and its slot stayed down for 620 s.

**Cause.** A candidate proves each loss again, with two gathers per 128 sectors. The dead member is still listed, so each gather waited for three timeouts, although the answers already [carried an earlier proof](lost-sector-blocked-every-reboot.md). The decoder of each range waited as long.

**Fix.** For a sector that an answer marks as lost, a gather does not wait for slots that have been silent for `vacancy_timeout`.

**Why it is safe.** The change only ends a wait sooner. Giving a sector up takes the same `LossProof`, which already accepted the mark in place of silent slots after those timeouts. A sector without the mark waits as before, and every responsive slot is still awaited, so a retry of a lost sector sees the same shards.

**Result.** The same script healed 44,893 lost sectors in 5 s, in one run.

**Cost.** Two round trips per 128 lost sectors remain, as for a joiner.

**Test.** `lost_sectors_do_not_slow_the_healing_of_a_reboot`.
