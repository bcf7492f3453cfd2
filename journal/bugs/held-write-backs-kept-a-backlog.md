# After one short stall, a steady load of transfers never recovered

A model tester of the clients paused a signer for 0.5 s under 6,000 transfers per second. It then committed about 2,300 per second, and 60% of the calls failed, for as long as the load lasted.

## Cause

Under a backlog, the driver holds a home's commands until they have 128 sectors, or for 32 ms. A home may have only 64 open write-backs, so the batch never filled. The calls that waited for those lines were the backlog.

## Fix

No command is held while a write waits for a line. The homes may then get smaller messages.

`writes_that_wait_for_a_line_delay_no_write_back` checks the rule. Only the tester's script shows the effect, because no test asserts a rate.
