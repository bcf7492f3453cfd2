# A thread that exited leaked its reserved body slots

**Found by** a model tester, by reading. No release had it.

**Cause.** A thread reserves 32 slots when the pool has no free one, and a caller's thread allocates the body of its write. At the thread's exit the other 31 were dropped, but neither reused nor released. They lie in resident huge pages, and the one live body keeps their block mapped.

**Effect.** A signer with a thread per request used up to 128 KiB for each new sector that it kept in memory, instead of 4 KiB.

**Fix.** The reserved slots are bodies, whose drop returns them to the pool.

**Test.** `a_thread_that_exits_returns_its_reserved_slots`.
