# Open: the status of a lost array can take over 2 s

**Found by** a model's review of the documents.

**How it showed.** Reproduced with a lost array and one paused member. By the timeouts, the bound is 3.7 s.

**Cause.** `lost` needs a second round that begins after the first, and each round waits for whatever is silent.

**Fix.** None. Two rounds within 2 s would halve the time in which a loaded host must answer, and one round can report a loss that never happened. No fix was built.

**Test.** `the_status_of_a_lost_array_with_a_paused_member_takes_at_most_2_s` is expected to fail.
