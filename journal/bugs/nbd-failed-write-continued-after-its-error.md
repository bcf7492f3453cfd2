# A failed NBD write could change a sector after a later read

Found by a model's comparison of the documents with the code. A later read should settle a failed write.

## Cause

At the first failed sector of a request, the server answered `EIO` and dropped the operations of the others. The volume still runs such a write, and a read passes one that is not sent yet. So a read could return the old bytes, and the next one the new bytes.

## Fix

After an error the server starts no further sector, and answers when the open ones have finished. Each has then committed, been refused, or been sent, and a read is ordered behind a sent write.

Cost: a write with one lost and one unavailable sector [waits for one attempt](nbd-held-a-request-that-had-failed.md) of the second.

Test: `a_failed_write_is_answered_only_when_none_of_its_sectors_is_open`, on a store in memory. It was not reproduced on real processes.
