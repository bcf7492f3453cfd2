# Calls were refused while a recovered home waited for its previous owner

Found by the simulator, in 3 of 30,000 seeds of `--limit majority --level volume`: 27010186618, 27010192049 and 27010203806. The rule of [the only copy](../only-copy.md) had introduced it, and no release has it.

**Cause.** After a majority seal, a successor waits up to 2 s for a connected owner that does not answer. A home that is not attached within `attach_timeout` refuses calls within 100 ms, so that they do not pile up. After a long outage both applied, and a home with all its members refused calls that had seconds left.

**Fix.** The writer reports the wait, and the volume then holds calls until their own timeouts, as long as the home has a quorum.

**Cost.** While the previous owner rewrites a large home, calls to it time out instead of failing at once. The limit on one stalled home's open calls still applies.

**Test.** `a_call_outlasts_the_wait_for_a_hung_owner_after_a_long_outage`.
