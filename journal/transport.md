# Transport

## Problem

The host may drop, delay, replay, reorder or change any frame, and 845 processes share 32 cores. A message that wakes a
process costs 35 to 70 us of CPU, and a failover needs 845 handshakes within 500 ms.

All figures are from a 32-vCPU AMD EPYC virtual machine with a load average of about 17 from other work, by the examples
`measure_channel` and `measure_enclaves`. Options without figures were rejected on paper.

## Session layer

| option | verdict |
|---|---|
| TLS over TCP | Its record counter is implicit, so one damaged record ends the session. At 16% damaged frames a session would carry about 6. |
| QUIC | It needs UDP, which vsock lacks, and its acknowledgments are extra wakeups for a reliability that the protocol has already. |
| snow's transport mode | It copies between an input and an output buffer, and limits a message to 64 KiB. |
| snow's handshake, then AES-256-GCM in place with an explicit counter | Chosen. 0.4 us to seal or open 900 bytes, which is 1% of a wakeup. |

## Handshake

- **IX, not XX or IK.** IK needs the listener's key in advance, and a restarted member's key is unknown. XX has a third message to lose and
  to retransmit, and only adds identity hiding from a host that has signed every key. With IX the first sealed frame is the
  confirmation, and the liveness probe already retransmits that.
- **X25519 from aws-lc.** Per side, in three alternating runs: 231, 198 and 199 us, against 458, 467 and 527 us with snow's
  default. 845 handshakes on one thread are then 170 ms of arithmetic instead of 390. The profile is 60% X25519 and 30% one Ed25519 verification.
- The estimate beforehand was 110 us, and so 100 ms for all 845. One thread takes 320 to 400 ms with its socket calls, so the client's
  threads have to share the work.
- **A checksum on cleartext frames.** The first IX message has no authentication tag. Without a checksum, a flipped bit in it would be
  refused as a wrong array or an invalid quote, and a user would see that.

## Redialing

Polling a dead slot every 100 ms would be 19,500 dials/s with 3 dead slots in each of 65 arrays. Instead the backoff grows to 8 s, the restarted
member dials its peers, and they tell the clients. After 30 s of backoff, a restart reached the client in 11 to 20 ms, process start included.
The idle cluster takes 0.059 cores, and 0.076 with those dead slots. The same hints find a moved member.

TCP keepalive would not notice a relay that accepts bytes and forwards none, and vsock has none, so probes are sealed frames. They are counted, not timed:
a process that resumes from a pause would otherwise close all its links.

## System calls and buffers

- Sockets are edge-triggered, and a short read counts as drained. That saves the `recv` that would return `EAGAIN` on each wakeup.
- Write interest is registered only while a socket is full, because a Unix socket reports it each time that the peer reads.
- All connections of an endpoint share one read buffer, and send buffers are freed after 1 s. An empty enclave has 380 kB of anonymous memory.

## Sleeping or polling

One thread sends a small message to all 13 members and waits for all answers, 3,000 times with 200 us between, in alternating runs:

| `polling_time` | p50 us | p99 us |
|---|---|---|
| 0 | 491, 498, 469 | 2,481, 2,666, 2,589 |
| 1 ms | 169, 198, 176 | 1,727, 2,839, 2,066 |

Polling cuts the median by 60%. The p99 figures mostly show the other load. It keeps all 13 processes runnable under steady traffic, so it is off by default.
The polling loop yields the processor between polls, because enclaves outnumber cores.

## Table memory

The table is mapped at assignment and backed on first write. Populating it at once would rule out a later shortage, but would make
assignment take time in proportion to the size, while a joiner's array has reduced redundancy.

`mlockall(MCL_FUTURE)` under a low `RLIMIT_MEMLOCK` succeeds at first and makes a later allocation fail, which aborts the enclave. So the
enclave maps a reservation for its largest heap before the call, and runs unlocked if that does not fit.

## Returning heap memory

The first version called `malloc_trim` 3 s after the last message. After 4 s of closed-loop writes with one member paused, the other members
still held 8.8 to 10 MB beyond their tables 12 s later. Two causes were fixed together: the scrub sends a message every second or two, so
the timer never fired, and the kernel refuses `MADV_DONTNEED` on locked pages. The timer now follows the traffic rate, and the heap
alone is unlocked during the call. The same run ends at 0.7 to 0.8 MB.

## Probes after answers

At first every message that no frame followed started probing after 2 s. That included each answer to a scrub request, so an idle array with data
paid three more wakeups per answer. A message within 100 ms of a received frame no longer starts that timer. Two filled, idle clusters of 52
enclaves ran side by side, for three periods of 15 s:

| | wakeups/s | cores |
|---|---|---|
| before | 129, 127, 140 | 0.018, 0.022, 0.022 |
| after | 57, 78, 63 | 0.012, 0.018, 0.014 |

## Hostile proxy

With 5% each of drop, delay, replay and reorder and 1% tamper on 26 enclaves, 15 s at 2,000 updates/s had 4,233 tampered frames and 26 handshakes
at the members: one for each of the signer's connections.
