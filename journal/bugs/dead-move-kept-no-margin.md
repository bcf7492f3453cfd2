# `move --dead` removed live members with no margin

**Found by** a model's review of the documents.

**How it showed.** Reproduced in a volume without standbys: 3 paused members of a silent host were removed from the record while their successors were blank. One more failure during the refill would have lost the array, although those members held their shards.

**Cause.** The command gave the successors neither a prefill nor a join margin.

**Fix.** They fill first, and replace the listed members by a swap.

**Cost.** `wait_erased` waits for the whole prefill. Hosts and members of 0.1.0 cannot prefill, so with them the operator's word still decides.

**Test.** `members_that_were_given_up_stay_listed_until_their_successors_have_filled`.
