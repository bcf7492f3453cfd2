# A slow voter decodes its full share of a refill (partly open)

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The enclaves of three hosts were killed while a fourth had a link of 20 Mbit/s, at 500 calls per second. In 4 of 4 runs, 850 to 11,000 calls failed, no write committed for up to 24 s, and the refill took 50 s or more.
That host's inbound link was full throughout. No call failed with two hosts killed, or at 50 Mbit/s. On 13 machines, a refill also took 33 s instead of 12 to 15 while the hypervisor withheld 48% of one survivor's CPU time.

**Cause, by reading.** The range's number chooses its decoder, so the slow voter gets every tenth range, and receives nine shards for each of its sectors. The [window](../refill-window.md) follows the median latency, which one decoder does not move.
With 10 voters, every commit needs that one.

**Fix.** A joiner gives a decoder's ranges to the others while its last two latencies exceed three times the median, and the median by 20 ms. It keeps one in 16, so that its recovery is noticed. Only the choice of whom to ask changes, and any voter may decode any range.

**Wrong guess: that joiners which choose by their own measurements could triple the traffic.** The range's number also chooses the substitute. Joiners that disagree so decode only the slow voter's tenth twice, and no message is new.

**Wrong guess: that one sample suffices.** One timeout of a source then excluded a healthy decoder.

| 13 hosts, 100,000 sectors, 500 calls/s, one survivor at 20 Mbit/s, on 4 shared CPUs | failed calls | longest time without a success | refill |
|---|--:|--:|--:|
| before | 8,222 of 40,906 | 20 s | 80 s |
| with that choice, two runs | 68 of 43,528; 1,599 of 49,804 | 2.2 s; 4.7 s | 84 s; 92 s |
| and the smaller window with two earlier thresholds, three runs | none | at most 1.0 s | 47 to 62 s |
| with the final threshold, four runs, two at a time | 0 to 1,163, at most 2.4% | at most 2.0 s | 58 to 88 s |

**A second cause** was the host's smallest window. Three hosts opened 8 ranges each at once, and every one needs the slow voter's shard.
The window now starts at 2 ranges, and falls below 8 while ranges take over 0.5 s, and 0.25 s above their lowest latency. That costs a fast refill two more round trips at its start.
A threshold of twice the lowest latency let the queue creep up in the model, because that minimum rises with a standing queue. The model's mean queue is now 1.1 s, where 1 s was the aim.

**What remains.** In the one failing run whose errors were kept, calls were refused as `Overloaded` while the cache array refilled. With 10 voters the slow one must send its shard of every sector, so its link still sets the refill's rate. Each array measures its decoders anew. Under load its inbound link also stayed nearly full, probably with its catch-up in the cache array; that was not traced.

**Tests.** `a_voter_with_a_slow_link_decodes_less_than_half_of_its_share`, `a_slow_link_halves_the_queue_of_the_smallest_flow_window` and `a_long_round_trip_is_no_slow_link`.
