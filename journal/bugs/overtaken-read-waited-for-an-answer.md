# An overtaken read waited for a further answer

**Found by** the simulator, in its first sweep with majority seals.

**How it showed.** A read of an undecodable sector timed out as `Unavailable`, although an overwrite of that sector had committed meanwhile.

**Cause.** A commit gives an open read its value, but only the next answer looked at that. Every live member had already answered.

**Fix.** The batch's retry also ends the overtaken reads, if it has its quorum.

**Test.** `a_commit_after_the_last_answer_ends_the_read_of_an_undecodable_sector`.
