# A slot number from a host panicked `status`

**Found by** a model tester, by reading.

**How it showed.** A host that reports a record of more than 13 slots, and a peer's answer for one of the extra slots, panics `status` and the metrics.

**Cause.** Only the reported record bounded the index.

**Fix.** Answers for slots beyond the array are ignored.

**Test.** `a_peer_answer_for_a_slot_beyond_the_array_is_ignored`.
