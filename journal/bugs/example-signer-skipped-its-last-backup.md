# The example signer wrote no last backup on SIGTERM

**Found by** a model tester, on real processes.

**How it showed.** After a planned stop, an acknowledged payment was in no backup. At the end of its input, the signer did write one.

**Cause.** The signal's thread closed the volume, and did not know the backup loop.

**Fix.** Both exits refuse new requests, wait for the open one, and write the last backup.

**Cost.** With backups, the close can begin up to 20 s later.

**Test.** `a_stop_signal_writes_a_last_backup`.
