# A clock jump confirmed a fenced writer

Found by reading the code. The sweep's clock jumps are far shorter.

1. The host moves the signer's clock to just below 2^64 ns. Stamps follow the clock, and members echo them.
2. The host holds those acknowledgments, and a successor attaches and writes.
3. The next stamps overflow. A release build wraps to 0, so a new confirmation waits for a stamp below the held echoes.
4. The host delivers them. The fenced writer is confirmed, and can return a stale value from its memory.

The clock now raises a stamp to at most 2^63. After a larger jump, the round-trip average also overflowed a `Duration`
and panicked the signer. A sample is now at most 10 s.
`a_clock_jump_does_not_confirm_a_fenced_writer` and `a_writer_serves_after_the_largest_clock_jump` are the schedules.
