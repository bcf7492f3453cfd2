# The example signer wrote no last backup on SIGTERM

**Found by** a model tester, on real processes.

**How it showed.** After a planned stop, an acknowledged payment was in no backup. At the end of its input, the signer did write one.

**Cause.** The signal's thread closed the volume, and did not know the backup loop.

**Fix.** Both exits refuse new requests, wait for the open one, and write the last backup.

The first fix still cancelled the backup after an error. A second model tester sent SIGTERM to the process group, so that the last answer met a closed pipe, and 20 acknowledged payments were in no backup. The backup now follows every error.

**Cost.** With backups, the close can begin up to 20 s later.

**Test.** `a_stop_signal_writes_a_last_backup` and `the_death_of_the_caller_writes_a_last_backup`.
