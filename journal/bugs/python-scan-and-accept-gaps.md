# Python's failed scan passed for complete, and `accept` could not delete

**Found by** a model tester, who followed the runbook for a power cut in Python.

- A scan's items were a generator. A caller that caught `UnavailableError` and continued the loop got a normal end, and so a partial total. The error now repeats (`test_a_failed_scan_never_passes_for_a_complete_one`).
- Every other call waits for a server that is starting, but `scan` failed at once. It now begins with `describe`, which has the timeout.
- The runbook says to repeat deletions. `accept` had no way to discard, so a deleted wallet served between `accept` and `discard`, and for good after a crash in between. It now takes `discard=True`.

**Test.** `test_a_stopped_servers_last_backup_is_restored_and_accepted`.

**Two later finds.**

- An open scan waited for ever for a hung server. A deadline for each response would fail an increment that passes millions of unchanged sectors, so a late response starts a `describe`, and only its timeout ends the scan (`test_a_scan_fails_once_its_server_hangs`).
- Only a read settled the tickets of unknown outcomes, so about 70,000 of them made every read too large. A write that finds 1,024 now reads first (`test_writes_alone_keep_the_unsettled_tickets_bounded`).
