# Pacing many refills on one machine

**Problem.** Each joiner paces itself to finish in 3 s, or at 16,000 sectors/s if that is sooner. When 3 members of all 65 arrays are killed on one machine, that asks for
a million decoded sectors per second. On 640,000 sectors at 20,000 updates/s, the enclaves took 20 cores, updates fell to 5,900/s with timeouts, and the cluster had not recovered 10 s later.

A joiner cannot know how many others share its machine, but the host can. It counts the exits of the last 2 s, and above 4 arrays' worth gives each home's joiners an equal share of
5,000 sectors per core per second. The cache array keeps its own pace, and its members do their bulk work on other CPUs than the homes.

**Cost.** After such a mass failure, 3 million sectors on 32 cores stay at reduced redundancy for about 19 s. A single array's refill is not slowed.
A replacement machine sees starts but no exits, so there only the joiner's own window limits the rate.

**Rejected.** A lower scheduling priority for refill: a member has one thread, and an unprivileged process cannot raise its priority again.

