# The sweep missed a loss that the members had reported

**Found by** the simulator, with seeds 1600619630, 1600646921, 1600688172 and 1600771171 on 21bc707.

**How it showed.** The check of progress waited 30 s for the report of a loss.

**Cause.** A proposer decided a join, and died before any other enclave had the record. That was the loss beyond the limit. The joiner stayed blank and answered so, which makes the array `lost`. But the check read the oracle's record, and counted the joiner as a source that had yet to report a blocked refill.

**Fix.** The check does not count a blank enclave if no live member, live writer or pending message has the record that lists it. A model reviewer added the last two. The product is unchanged.

**Test.** `a_joiner_whose_record_died_with_its_proposer_counts_toward_a_reported_loss` requires a writer to report the loss in that schedule, and the check to agree.

Seed 1700554052 on 013136f had the same miscount with a handover, after 2 of 5 members had died. The check now treats a candidate like a blank enclave (`a_successor_whose_record_died_with_its_incumbent_counts_toward_a_reported_loss`).
