# Joins outran their seals

**Found by** a measurement of the [refill window](../refill-window.md) with many small arrays. Earlier builds have it too.

**How it showed.** 13 hosts shared 8 busy CPUs, with a round trip of 20 ms, 128 homes and 1,000 updates/s. After the enclaves of three hosts were killed, the p99 was 2 to 4 s for about 8 s, and calls failed. With 200 homes, 3,200 and 5,700 failed in two runs.

**Cause.** A host started one array's joiner every 10 ms, however long the seals took. Once they were slower than that, more and more were open, and all messages waited for seconds. That their repeated requests took the CPUs is inferred.

**Fix.** A further home starts only while fewer than 16 arrays have a joiner that waits for its seal. A joiner counts for at most 2 s, because its array may lack a quorum.

| 128 homes, two kills each | full redundancy, s | worst second's p99, s | failed calls |
|---|---|---|---|
| before | 15.5, 15.8 | 4.5, 3.3 | 354, 34 |
| after | 7.6, 10.8 | 0.7, 0.9 | 0, 0 |

**Cost.** While no array can seal, a host starts 8 homes' joiners per second instead of 100. Without delay, the time was 4.4 s against 4.6.

**Test.** `a_further_home_waits_while_many_seals_are_open_and_the_cache_array_does_not`.
