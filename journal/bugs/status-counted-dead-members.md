# `status` counted a dead machine's members for a second

**Found by** a model tester who checked histories.

**How it showed.** 100 ms after the death of a machine whose daemon was already down, `status` showed `CAN LOSE 3` instead of 0.

**Cause.** An enclave kept each survey answer for 1 s, and its host took that for an answer to the new survey.

**Fix.** A survey first discards the earlier answers of the slots that it asks. Enclaves of the previous release keep them until they are upgraded.

**Test.** `a_member_that_died_after_the_last_survey_counts_as_down`.
