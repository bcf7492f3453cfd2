# Two stalls of a million seeds

Found by the simulator, in a million seeds from 27011100000. Both also fail on 9a66ad0d, and neither loses data or gives a wrong answer. The seeds apply to 5bf34ebc, and the tests are scripted.

## Seed 27011226222: a lost read request was never repeated

**Fixed.** Exactly 10 of 15 members vote, and a read fails as `Unavailable` after the faults have stopped.

1. Jumps of the signer's clock raise its estimate of the round trip to over a quarter of `read_timeout`.
2. A lagging member drops the request, because its queue of deferred reads is full.
3. The first retry is due after four round trips, but [at most after `read_timeout`](read-expires-before-its-hedge.md). That is the read's deadline.

The first retry now comes after at most half of `read_timeout`. Test: `a_lost_request_is_repeated_before_the_deadline_of_its_read`.

## Seed 27011272664: a joiner that cannot catch up hides a loss

**Fixed.** A 6+2 array was beyond its fault limit, and neither sealed nor was reported as lost.

1. A joiner has every range, and lacks one write of the log.
2. Three members restart. Four voters remain, one too few for a majority seal.
3. The host corrupts that write on three of the four, so it does not decode.
4. The joiner repeats its catch-up for ever. It reports a blocked refill only while it lacks a range, so its slot does not count as unfilled.

Reporting the slot as blocked was rejected, because `lost` invites an erasure. Instead the joiner becomes the fifth voter.
Once restarts have left it no read quorum, the remaining members are all its sources. When each has listed or declined the log, the `ExhaustionProof` lets it store the write without shards, as after a majority seal. It then votes as a damaged member, as it does for a sector of a range.

That is safe although a restart can be faked. One member's log names every version, so no older one returns. The write must be committed, the joiner erases no shard of it, and its hold keeps the peers' spares, so a repair completes it if the members return. A cache line without a header stays excluded.

Test: `an_array_beyond_its_fault_limit_seals_or_is_reported_as_lost`.
