# The status of a lost array took over 2 s

**Found by** a model's review of the documents.

**How it showed.** Reproduced with a lost array and one paused member. By the timeouts, the bound is 3.7 s.

**Cause.** `lost` needs a second round that begins after the first, and each round waited for whatever was silent.

**Fix.** The second round asks only the hosts and enclaves that answered in the first, with the new request `GetSlotStatuses`, and repeats no probe. Silence is no evidence of a loss, so nothing is missing from the proof. An earlier daemon counts an unknown request as a refused connection, which raises an alert, so it gets `GetStatus` instead. The 300 ms between the rounds count from the last report, and so overlap the wait for a silent host.

**Limit.** The second round keeps its own timeout, or a slow link would never report a loss. It is still slow with a daemon of an earlier release, or if something falls silent between the rounds.

**Test.** `the_status_of_a_lost_array_with_a_paused_member_takes_at_most_2_s`.
