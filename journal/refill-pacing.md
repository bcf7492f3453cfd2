# Pacing many refills on one machine

The [repair budget](repair-budget.md) has replaced these rules.

**Problem.** Each joiner paces itself to finish in 3 s, or at 16,000 sectors/s if that is sooner. When 3 members of all 65 arrays are killed on one machine, that asks for
a million decoded sectors per second. On 640,000 sectors at 20,000 updates/s, the enclaves took 20 cores, updates fell to 5,900/s with timeouts, and the cluster had not recovered 10 s later.

A joiner cannot know how many others share its machine, but the host can. It counts the exits of the last 4 s, and above 4 arrays' worth gives each home's joiners an equal share of
5,000 sectors per core per second. The cache array keeps its own pace, and its members do their bulk work on other CPUs than the homes.

**Cost.** After such a mass failure, 3 million sectors on 32 cores stay at reduced redundancy for about 19 s. A single array's refill is not slowed.
A replacement machine sees starts but no exits, so there only the joiner's own window limits the rate.

**Rejected.** A lower scheduling priority for refill: a member has one thread, and an unprivileged process cannot raise its priority again.

## Result

3,000,000 sectors, 20,000 updates/s, 3 members of every array, one run each. The joiner's delay-based window was added in the same hour, so these show both changes.
Before the window, one run on 640,000 sectors with pacing and the separate CPUs had no errors; its p99 reached 720 ms and was back to 4 ms after 3 s.

| fault | update p99 (target 3 ms) | p99 by second | longest gap (target 20 ms) | errors | full redundancy |
|---|---|---|---|---|---|
| killed; 26 s run | **miss**: 14 ms | 94, 90 and 34 ms in the first 3 s, then 2.2 to 8.5 ms | 11 ms | 0 | 19.9 s |
| paused for 2 s; 8 s run | **miss**: 11 ms | 2.7 ms while paused, 19 and 11 ms around the resumption | 12 ms | 0 | 2.7 s |

The paced refill adds under 1 ms in most seconds. The misses are in the seconds in which 195 processes start, or all catch up at once. [latency-during-faults.md](latency-during-faults.md) has their causes.
