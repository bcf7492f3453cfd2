# A slow voter decodes its full share of a refill (open)

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** The enclaves of three hosts were killed while a fourth had a link of 20 Mbit/s, at 500 calls per second. In 4 of 4 runs, 850 to 11,000 calls failed, no write committed for up to 24 s, and the refill took 50 s or more.
That host's inbound link was full throughout. No call failed with two hosts killed, or at 50 Mbit/s. On 13 machines, a refill also took 33 s instead of 12 to 15 while the hypervisor withheld 48% of one survivor's CPU time.

**Cause, by reading.** The range's number chooses its decoder, so the slow voter gets every tenth range, and receives nine shards for each of its sectors. The [window](../refill-window.md) follows the median latency, which one decoder does not move.
With 10 voters, every commit needs that one.

**Not fixed.** Joiners that request the same range at the same time share a decode only if they choose the same decoder, and on a slow link they all do request it. A choice by each joiner's own measurements could so triple the traffic where it hurts most.
A decoder could instead decline a range while its gathers are slow, which all joiners would see alike. That needs a new message, and was not tried. The slow voter would still have to send its own shard of every sector.

**Test.** `a_voter_with_a_slow_link_decodes_less_than_half_of_its_share` is expected to fail.
