# A record's `start` overflowed the writer's sequence numbers

Found by the seeded run of the `member` fuzz checks, in 124 of 1,600,000 seeds. Ten minutes of libFuzzer had missed it.

1. A writer is attaching.
2. It gets a record that names it the owner, with `start` at or just below `u64::MAX`.
3. It numbers its log from `start`. Its next send overflows, which panics the I/O thread of a build with overflow checks, and wraps in any other.

Only an attested member can send a record, and none decides such a `start`, so this needs a faulty member or a host that writes to its memory.

`Record::can_follow` now refuses a `start` above 2^63, for members too. `a_record_that_exhausts_the_sequence_numbers_is_ignored` is the test.
