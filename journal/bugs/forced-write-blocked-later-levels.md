# A write that an abandoned ballot had forced blocked later levels

Found by the simulator, with seed 9499731 on 978aa232. Fixed.

A majority ballot made a member store an uncommitted write without shards, and then ended without a record. The missing holder returned, so the write was decodable again and the next seal was a normal one.
That level must not count the forced write, and the member never asked for it again. With exactly a read quorum alive, no seal ended until a dead member was removed.

During an unforced level, catch-up now decodes such entries and replaces them.

Test: `a_write_that_an_abandoned_ballot_has_forced_is_decoded_for_the_next_level`.
