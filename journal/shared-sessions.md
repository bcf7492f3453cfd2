# Shared sessions

## The problem

A session belonged to one member, whose key was its Noise static key. With 65 members in an enclave that would be 65 handshakes, 65 sockets and 65 writes per peer, and
65 verifications of the same evidence. Real evidence takes 1 to 7 ms to verify, so a signer's attach to 845 members would cost 1 to 6 CPU-seconds. The [relay](relay.md) batched a signer's packets
per host, but only outside the enclaves, and at the cost of a second transport with its own failure handling.

[docs/transport.md](../docs/transport.md) describes the result. This entry has the choices.

## Channel ids

The host drops, delays and reorders frames, and the replay window accepts them out of order. So a stream's usual assumption, that a close follows all data and precedes any reuse, does not hold.

| option | verdict |
|---|---|
| The array's index as the id | A delayed frame reaches the array's next member. |
| The opener picks an id, with odd and even numbers for the two sides, and the acceptor refuses any below the highest | A lost `OPEN` is refused when it is repeated. Two sides that open at once get two channels, and need a tie-break. |
| Each side picks the id by which it receives, and never repeats it | Simultaneous opens merge as in TCP, and a lookup is one index. **This was my first choice, and it is unsafe.** |
| The same, and every record carries both ids | Chosen. It costs 8 bytes per message. |

The counterexample to the third: A opens channel `a` to member K1. K1 ends, and its enclave gets a new, empty member K2 of that array. The host delivers a copy of A's `OPEN` that it has held back, so K2 accepts a channel to `a`.
The host drops K1's `CLOSE` and K2's `ACCEPT`. Then K2's messages arrive on `a`, and count as K1's: an empty member answers under a voter's key.
I found it on paper, while listing the records that can arrive in each state. `a_record_of_a_later_member_does_not_count_for_an_earlier_one` has it, with a mutation.

## Who vouches for a member's key

A proof of possession per channel would cost two key agreements, and 65 channels would cost as much as 65 handshakes. So the attested enclave only names the key.
That trusts every admitted release not to name another's key. The protocol already trusts it not to lie about its log.
A dedicated enclave has no key of its own, and its member's key is the session's, as in version 5. That is safe because the process ends with that member.

## Addresses and keys

| option | verdict |
|---|---|
| A session per address | An enclave with a primary and a spare address gets two. After a listener takeover, every dial of the address still reaches the incumbent, whose session lives on. |
| Reuse a session that advertises the address | A successor advertises its incumbent's address. |
| Remember each address's key until something contradicts it | Each cause of a contradiction needs its own rule. |
| A handshake's result serves dials for 200 ms, and a handshake that finds a known key merges into its session | Chosen. A missing member costs at most 5 handshakes per second and address, whatever the number of arrays. |

The dialer merges before it sends a sealed frame, so the listener never sees the second session, and both sides cannot give up their own dial at once.

## Version 5

A `Hello` that serves both versions would need the member's key as its static key, which a shared enclave must not use. So a dialer tries version 6, and dials again after a refusal.
The second `Hello` offers both versions, and a current listener refuses it, as TLS does with its fallback signal. The cost is one more connection per dial to an old enclave, during an upgrade.
A link of version 5 runs on the same queues and timers: its records are sealed one per frame, without their header.

`down` learns that a member lives from its refusal of a wrong credential in a version 5 `Hello`. So the listener checks the array and the proof before it refuses the version.

## Queues

The old queue held ciphertext, in which one channel's bytes can be neither wiped nor passed. Now a message is encoded into the session's next frame, and only a full socket sends records to a plaintext queue per channel.
Round robin by message would give a channel with 1 KB messages 1/200 of one with 200 KB messages, so it is by bytes. Without `TCP_NOTSENT_LOWAT`, up to 4 MB would wait in the kernel, where nothing is fair.
There is no flow control per channel: a receiver reads and handles everything in order, so a flood still delays another array by what the kernel's buffers hold.

Sealing in place would save wiping the plaintext, but a reply's shards would then be copied. I did not build it: all `memset` calls together are 2.4% of the enclaves' profile.

## The bulk session

Commits and reads never shared a connection with refill, because they come from the signer. Seals did, and a seal blocks commits. The bulk session has no channels of its own: it carries those of the main session with the same keys.
A member concludes that a refill reply was lost when the answer to a later, empty `Fetch` arrives first. So all `FetchReply`s take the bulk session, not only the large ones. I had planned to choose by size.
A session with one channel gets no bulk session, so the literal layout keeps its 5,000 connections.

## Measurements

Commit 3a6cf074 against 0.3.0, on an idle 32-vCPU machine, with 1 million sectors, in alternating runs. That commit also has the new signer and enclave loops, so no row is the transport's gain alone.

| measure | 0.3.0 | dedicated enclaves | shared enclaves |
|---|---|---|---|
| p99 at 20,000 updates/s, ms | 12.4, 10.9, 11.4 | 5.8, 6.5, 5.2 | 4.6, 4.8, 5.2 |
| the enclaves' cores | 5.1, 5.0, 5.0 | 4.8, 5.3, 4.8 | 3.8, 4.0, 4.0 |
| the signer's cores | 3.9, 3.8, 3.7 | 5.3, 5.8, 5.3 | 5.4, 5.8, 5.6 |
| peak, thousand updates/s | 164, 177, 188 | 169, 153, 166 | 206, 201, 197 |
| attach to first commit, median of 5, ms | 212, 203, 218 | 212, 201, 199 | 205, 180, 218 |
| seconds for which the vCPUs waited for the host, per run of a commit | 6.1, 1.6, 1.5 | 5.4, 17.3, 7.0 for both | |

Both targets are missed: 2 cores and 50 ms. The dedicated layout's peak is about 6% below 0.3.0's, with overlapping ranges.

- **CPU.** In a profile of the shared enclaves on a busy machine, the kernel had 48%, and `finish_task_switch` alone 20%. No function of the transport had more than 0.7%. So fewer wakeups would help, and a faster transport would not.
- **Attach.** With shared enclaves on a busy machine it took 37 ms for 30,000 sectors (median of 7), 62 and 84 ms for 300,000, and 101 to 155 ms for 1 million. The number of sessions is the same in all three.
  So most of the time is work that grows with the volume, probably the scan of the cache array's lines. I did not time that scan.

## Wrong guesses

- **That a further round trip would not show.** With `OPEN` and `ACCEPT` after the handshake, the median attach to 845 dedicated enclaves took 154 ms against 139 ms for 0.3.0 (7 runs each, on a busy machine).
  The listener now sends its own `OPEN` behind the `Welcome`, which the rule for simultaneous opens already handled.
- **That the handshakes were most of an attach.** With 1 million sectors, about 120 sessions in place of 845 changed it by less than the noise.
- **That the dialer should refuse first.** Another volume has another platform key, so a signer with the wrong addresses reported `InvalidQuote` instead of `WrongArray`. The listener now refuses a client that none of its arrays admits.
- **That a link's index shows its age.** Indexes are now reused late, and a mutation of the eviction rule survived until links got a serial number.
