# A retirement waited 30 s for a lost home

**Found by** a model, in the tests of the manual.

**How it showed.** A migration or `restore --to` from a volume with a lost home stood at `retiring the source` for 30 s, and then succeeded.

**Cause.** The change waited for every array. Only its timeout applied the rule that the cache array's retirement is enough.

**Fix.** Once the cache array has retired, the change waits for no home that is lost, or that has answered neither the survey nor the attach. The timeout gave the same result, so the evidence decides only when the call returns.

**Test.** `a_retirement_does_not_wait_for_a_lost_home`.
