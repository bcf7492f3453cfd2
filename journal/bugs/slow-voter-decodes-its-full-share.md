# A slow voter decodes its full share of a refill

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
| after | 68 of 43,528 | 2.2 s | 84 s |

**What remains.** With 10 voters the slow one must send its shard of every sector, so its link still sets the refill's rate. Each array measures its decoders anew.

**Test.** `a_voter_with_a_slow_link_decodes_less_than_half_of_its_share`.
