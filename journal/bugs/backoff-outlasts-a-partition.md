# Open: retransmissions back off beyond the end of a partition

A model tester saw calls fail with round trips of 50 to 100 ms and overlapping faults, although every array had a quorum. Calls with a short timeout also fail for up to 1 s after a fault.

## Trace

13 hosts behind a delay line had 20 random faults at 700 to 1,500 calls/s. Calls failed only in 4 of the 7 rounds in which three hosts were cut off, three others died, and the partition ended at once.
At that moment the signer's sockets to the first three were in TCP's third backoff, with up to 2.35 s until their next retransmission. So six members were silent. After 2 s the writer reported the array as unavailable, and each new call then failed within 100 ms.

The round trip matters because TCP's first timeout is 200 ms more than it. A cell is the longest time without a success, and the failed calls, in one run with a round trip of 100 ms.

| partition | default | `net.ipv4.tcp_rto_max_ms = 1000` on every machine |
|---|---|---|
| 1.4 s | 2.7 s, 0 | 1.9 s, 0 |
| 2.8 s | 2.8 s, 569 | 1.0 s, 0 |
| 4 s | 1.3 s, 0 | 1.0 s, 0 |

The writer's own retries back off to 1 s too. They matter only if a host drops messages within a connection.

## Options

Only the first was run.

| option | why it was not built |
|---|---|
| The socket option `TCP_RTO_MAX_MS` | It needs Linux 6.15, and the product supports 5.4. No dependency wraps it, and the transport has no unsafe code. Its least value is 1 s, so short timeouts would still fail |
| Dial a second connection to a member that has been silent for 1 s | It works on every kernel. But the end of a session is a standby's signal, and a slow link would get handshakes when it is busiest |
| Let calls wait for an array that is reported unavailable | It ends the promise that they fail within 100 ms, by which a caller sheds its load |
| Let a call with a short timeout end the writer's backoff | TCP's would remain |

`a_call_outlasts_the_tcp_backoff_after_a_partition_beside_three_crashes` and `a_call_with_a_short_timeout_succeeds_just_after_a_partition` are expected to fail.
