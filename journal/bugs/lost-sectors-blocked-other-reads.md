# Reads of lost sectors made reads of intact ones time out

A model tester of the array protocol damaged 20 sectors beyond parity, paused one member, and kept reading. Up to 12 of 44 reads of intact sectors failed.

## Cause

While any slot was silent, an undecodable read kept its batch for the whole `read_timeout`, even if that slot could not complete it. Sixteen such batches filled the cap.

## Fix

A gather ends at its first retry for each sector that the silent members could not complete. A batch that they could complete still waits, unless such batches fill the cap
while other reads are queued. Its reads then [move to the end of the queue](suspect-read-is-refused-before-its-timeout.md), after four retries.

Test: `reads_of_lost_sectors_do_not_block_an_intact_one_while_a_member_is_silent`.
