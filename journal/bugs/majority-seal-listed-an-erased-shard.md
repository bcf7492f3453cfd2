# A majority seal listed a candidate that had an erased shard

**Found by** a model tester, by reading. No release had it.

**Schedule.** A ready successor is cut off for over 3 s, so the voters drop its hold, and `stable` passes a write that it lacks. Four members then die. The successor's requests reach the voters again, and their replies are lost.

**Effect.** The seal listed it with its table, so a member of the current record had a shard that `wait_erased` had reported erased. If a reply did arrive, the successor exited, and for 3 s a seal could list it instead of a live joiner.

**Fix.** A voter remembers a candidate for a majority seal only if its log reaches the voter's `stable`. That is the rule by which the candidate itself exits.

**Test.** `a_successor_that_missed_a_stable_write_is_not_listed_with_its_old_shard`.
