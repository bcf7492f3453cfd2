# The read cache evicted the only copy before the loss was reported

A model tester killed five members of one home, and wrote 2,000 other sectors per second. About 500 of that home's 2,000 cached sectors were evicted, and lost.

**Cause.** The signer pinned a home's entries when the home was reported unavailable, which is 2 s after its quorum is missed, and never for a silent home without requests.

**Fix.** An evicted entry stays until [its home has confirmed](../only-copy.md) a quorum. That replaces the pinning at the report.

**Cost.** One confirmation per batch of up to 256 evictions, and up to 1/8 more entries. A signer that keeps the whole volume evicts nothing.

**Test.** `the_read_cache_evicts_no_value_of_a_home_whose_loss_is_not_reported_yet`.
