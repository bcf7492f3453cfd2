# A blocked joiner kept another from reporting the loss

**Found by** the simulator, with seeds 1600071614 and 1600322044 on 21bc707.

**How it showed.** An array had 9 voters, 2 joiners and 2 restarted slots, and was never reported as lost.

**Cause.** One joiner had proven its refill blocked after the first restart, and so did not repeat its check after the second. The other checked with both slots. A joiner answered `needs_gather` only for the same set of slots, so the second counted the first as a tenth source for ever.

**Fix.** A blocked joiner also answers so for any superset. An unblocked one does not: a gather with the shards of the later dead member may have completed its refill meanwhile.

**Test.** `a_loss_is_reported_if_two_joiners_check_before_and_after_a_further_restart`. Both seeds pass on 21bc707 with only this change.

**Cost.** None.
