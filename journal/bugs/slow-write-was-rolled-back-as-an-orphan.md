# A write on a slow link was rolled back as an orphan, again and again

Found by a model tester of the library. After one burst of 4,000 writes on 10 Mbit/s, the link stayed full and every later write failed, still after 401 s.

## Cause

A member heard from the writer only at the end of a message. One of 96 KiB took over `orphan_timeout`, so the members sealed and rolled the window back. The writer sent it again, behind the old frames.

## Fix

The enclave counts a part of a frame from the owner as activity. That is only a hint, and it postpones a seal, as a host can anyway.

A smaller window was not tried: one entry for 13 members already takes about half of the timeout on that link.

## Test

`a_write_whose_message_outlasts_the_orphan_timeout_commits`.
