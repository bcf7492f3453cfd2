# `down --lost` checked before its question

**Found by** a model tester.

**How it showed.** After a power cut, `down --lost` waited at its question in one terminal while the runbook finished in another. A signer attached and wrote. The answer then erased the restored volume, 3 times of 3.

**Cause.** The check permitted a forced erasure of whatever the directory had later.

**Fix.** The check follows the question. `restore --to` had the same order, and now checks again that no copy serves after its question and the verification of the backups. `recover` already did.

A restore that finishes between the check and the erasure, within one status request, is still not noticed.

**Test.** `a_volume_that_is_restored_during_the_question_is_not_erased`.
