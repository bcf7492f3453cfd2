# Retries of a refill filled slow links (partly open)

**Found by** a model tester of the core, on real processes.

**How it showed.** Seven hosts had 10 Mbit/s each, and one host's 17 enclaves were killed. No home slot had refilled after 85 s, and the other links had carried 105 MB each for 14.5 MB of shards.

**Cause.** No timeout exceeds 1 s. A decoder asked its sources again while their replies were queued, and dropped the gather after 6 timeouts. The joiner asked another decoder every second.

**Fix.** The transport tells the member from which peers a part of a frame has arrived. A gather that awaits one of them does not time out, and its decoder sends the joiners `RefillPending`.
A joiner with that notice, or with a part of a decoder's reply, waits four times as long as its other ranges took, and twice that after each retry. Both only postpone retries, by at most 60 s.

Longer timeouts without that evidence were not built, because they would slow every refill beside a dead decoder.

| case, one run each | before, by the tester | after |
|---|---|---|
| 10 Mbit/s per host | no home slot after 85 s | all in 20 s, with 15 to 21 MB per host |
| 100 Mbit/s, 61 joiners outside the repair budget | 1 after 90 s | all in 7 s |
| 10 Mbit/s shared by all hosts | no attach after 90 s | refilled in 59 s, but calls and a drain still time out while a refill fills the link |
| 2 Mbit/s on only the joiners' host | none after 150 s | the same; the cause is not traced |

**Cost.** A peer whose machine dies inside a frame delays that request's retry by up to 5 s. A decoder of an earlier release sends no notice.

**Test.** `a_refill_repeats_no_request_whose_reply_is_arriving_on_a_slow_link`.
