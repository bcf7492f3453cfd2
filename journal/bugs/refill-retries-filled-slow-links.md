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
| 2 Mbit/s on only the joiners' host | none after 150 s | the same; see below |

**Cost.** A peer whose machine dies inside a frame delays that request's retry by up to 5 s. A decoder of an earlier release sends no notice.

**Test.** `a_refill_repeats_no_request_whose_reply_is_arriving_on_a_slow_link`.

## The collapse at 2 Mbit/s

Packet captures and message counts showed four loads that each grew or stayed as the link slowed. 17 enclaves of one of 7 hosts were killed, and a caller made up to 2 calls per second.

| load | fix | test |
|---|---|---|
| Handshakes. The link dropped half its packets, TCP took over 3 s to deliver, and each timeout replaced a connection. Hardly a shard arrived. | An enclave's timeouts follow the delay with which its peers have answered (`peer_delay.rs`) | `late_answers_extend_the_timeout_of_sessions_between_enclaves_for_a_while` |
| Repeated ranges: the decoders sent five times what the link carried. No part of a frame had arrived, so the first fix did not apply. | An empty `Fetch` tells a lost reply from a queued one | `a_decoder_waits_for_queued_shards` (2,130 replies before), `a_joiner_waits_for_queued_ranges` (80 for 16 ranges) |
| Every joiner counted as stalled after 1 s, so the repair budget opened all arrays | That time doubles with each stalled joiner | `the_stall_timeout_doubles_with_each_stalled_joiner` |
| A host with a stalled joiner collected the cluster's status again and again, with port probes and 500 survey replies per second | It pauses for 8 times as long as the last status took | none; only the runs below |

| without standbys | 2 Mbit/s on that host, 16,384 sectors | 10 Mbit/s shared, 8,192 sectors, a queue of 50 ms | the same with 400 ms |
|---|---|---|---|
| before | 2 of 17 slots after 600 s | | |
| timeouts and budget | all in 431 s | 2 slots after 80 s; 10 of 30 calls failed | 2 after 80 s; 3 of 31 failed |
| and the empty `Fetch` | 1 after 70 s | 2 after 70 s; 9 of 33 failed | 6 after 70 s; 2 of 44 failed |
| all four, two runs | all in 130 s; no call failed | all in 101 and 90 s; 4 of 83 and 5 of 77 failed | all in 90 s; 1 of 84 and 0 of 83 failed |

Before, on the shared link with 16,384 sectors, 213 of 220 calls failed in 150 s, and the refill did not finish.

**Cost.** A refill's lost `Fetch` takes one more round trip. Three dead decoders in a row delay a range by 8 s. For up to 30 s after a late answer, an enclave keeps a dead enclave's session for up to 20 s. Beside a dead machine, a host logs `array lost` up to 16 s later.

**A first version** doubled that time also for arrays without a read quorum, which come first. A model tester of the refill showed that they then held back all others on a fast link. They keep 1 s: `a_stalled_joiner_makes_no_other_wait`.

## The probes of a join

The remaining failures were in the first 30 s. Every voter probes for every join, and repeated that to every peer after 20 ms: 35,000 probes in 10 s.

**Fix.** A probe that no peer has answered is repeated to one peer, because the link is then down or slow. If that copy is answered first, the earlier ones were lost, and all peers are asked again at once.
It is safe, because a probe's result counts the same answers. No member is found silent before it has been asked again on a link that works.

| repeated to, with 300 ms each way | probes for one join in the simulator |
|---|--:|
| every peer | 1,056 |
| every peer, with a stagger of 600 ms per slot after a failure | 605 |
| four peers | 480 |
| **one peer** | 264 |

A longer stagger also delays every seal after an outage. Yielding to a lower slot's probe was not built, because surveys and catch-up send the same message.

**Cost.** After an outage, a seal starts one round trip later. A voter that picks a dead peer waits for its next retry, while the other voters pick other peers.

**Test.** `a_join_on_a_slow_link_costs_each_voter_at_most_two_probes_per_peer`.

## What remains on a shared link

Seven hosts and the signer share 10 Mbit/s with a queue of 50 ms. One host's enclaves are killed, with 8 homes, 8,192 sectors and 2 calls per second. Each figure is one run of 40 s on shared CPUs.

| build | failed calls |
|---|---|
| before | 80 of 86 |
| fewer probes | 14 of 85; 37 of 81 |
| and [a smaller window](slow-voter-decodes-its-full-share.md), with an earlier threshold | 4 of 86; 61 of 85 |

**Open.** Every run failed calls in its first 10 s. In one with packet counters, the survivors' traffic filled the link: small packets for 3 s, while nine arrays sealed at once, and then large ones.
A probable part is that the budget takes each delayed joiner for stalled, and opens further arrays beyond its window. Charging them was not built, because [arrays without a quorum then hold back the others](#the-collapse-at-2-mbits).
`stalled_joiners_stay_within_the_window_of_a_slow_link` is expected to fail.
