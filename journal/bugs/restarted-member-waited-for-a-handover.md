# A member that restarted during a move waited forever

`move` recorded each incumbent's join segment from the status that it took at its start. If a member restarted before its slot's turn, the successor took it for a later occupant, did not prefill, and waited for a vacant slot.
The source's host asked that member only to hand over, which needs a filled successor. Both waited until the command timed out, and running it again did not help.

The test of the wait for dead sessions found it on a loaded machine, where the source's restarted members became voters just before their move.

The command now takes the segment from the status of each step. A host also asks a member that joined after that segment to leave, instead of to hand over. Arrays with standbys were not affected, because their enclaves prefill for any member.
`a_member_that_restarts_during_a_move_still_moves` is the test.
