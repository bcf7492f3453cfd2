# The old volume's backups filled the planned disk

**Found by** a model tester.

**How it showed.** After a restore into a new volume with the same backup directory, backups failed with a full disk, and were counted as failures.

**Cause.** The old volume's subdirectory keeps up to five times the data, and the planned size is six times. The runbook did not mention it.

**Fix.** The runbook moves that subdirectory away. The signer does not delete it, because it may have the only copy of a sector that the restore left lost.

**Test.** None: the step is the operator's.
