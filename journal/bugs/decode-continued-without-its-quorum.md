# A decode continued after its gather had lost the quorum

Found by a model tester, by reading b60c3740, which introduced it. No release has it. It lost sectors that were decodable.

1. A majority seal leaves 8 voters, two retained tables and three blank joiners. One sector of a range is corrupt on every voter.
2. A slow voter keeps a decoder's gather open for three timeouts. Meanwhile one joiner gets the range elsewhere, and votes.
3. Every slot has now answered or declined, which is a quorum, so the decode is queued.
4. The new voter's answer arrives first. No answer had a version of the corrupt sector, so the decoder asks the retained tables again, and they no longer count as responding.
5. The decode runs without a quorum, and after three timeouts its result is final: every sector of the range is `Unknown`.
6. The retained tables erase their cells of those sectors, which leaves 9 shards of each.

A gather now has a decode only while it has a quorum, and starts it again once the slots have responded.

`a_decoder_that_asks_for_retained_shards_again_waits_for_them` is the schedule.
