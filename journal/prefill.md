# Filling an enclave before it is a member

**Problem.** A planned replacement stopped the member and then refilled its slot, which was down for 7 s at 3 GB and for minutes at 31 GB.
And a `Join` for a member that was only partitioned destroyed a good shard: three of them, and three real crashes, lose the array.

## How the candidate stays current

| option | result |
|---|---|
| Copy the table in passes, swap, and then refill every version above the `stable` at which copying began | The first design, on paper. Finding those versions takes a scan of the table or an index on the commit path, the slot is down meanwhile, and `wait_erased` does not cover the copy. Not built. |
| List the candidate in the record, so that the writer sends it entries | A fourteenth receiver for the signer, whose link is the bottleneck, and a record that version 1 cannot express. Not built. |
| Its source reports the candidate's `applied` as its own | Chosen. `stable` then covers the candidate, so erasure does, and the log keeps all that it lacks. There is one pass, and no refill after the swap. |

The third option turns the candidate into a voter that lags, which the protocol already had. Two further rules make that exact: the level does not count the member that the record removes,
and that member stays until the record would survive three crashes. The simulator therefore counts a swapped slot as up throughout, and its durability check still assumes three further losses after every step.

That also made two planned rules unnecessary. A standby needs no margin, and the next one need not wait for a refill, because there is none. One swap per record remained at first, and [stalled the writer after a zone's reboot](bugs/zone-reboot-sealed-once-per-slot.md).

Copying from the incumbent could have been left out, since decoding works for both kinds. It moves a tenth of the bytes, and a successor follows the log from one source instead of eight.

## A timeout must not decide whether the candidate still exists

A standby wipes itself when the incumbent returns. If a delayed "ready" could still swap it in, a flapping partition would lose a member with no crash at all. So a candidate promises to stay until the next record, and a promise is itself a reason to seal.

**Wrong guess.** The promise first came during the `Prepare`, which waited one retry timeout for it. A candidate more than 20 ms away would then have sealed the array again and again. It now comes before the seal, at the cost of a second probe.

**Wrong guess.** A candidate first skipped the versions above its base, as a joiner does, and was ready once the log had delivered them. A joiner gets live writes, but a candidate had to outrun the writer.
On 13 machines at 20,000 updates/s, three standbys of the cache array took 27 s, 41 s and more than 45 s. It now stores the newest version that a range has, and following the log only releases the holds.
`a_candidate_votes_although_the_writer_outruns_it` starved before that change.

Sweeps found two more faults: [the record could die with its proposer](bugs/swap-record-dies-with-its-proposer.md), and [a swap could force a level](bugs/swap-forced-a-level.md).

## Two enclaves on one host

| option | result |
|---|---|
| A second port in the layout | After one upgrade every address has changed, and a signer's address file names no member. It also needs more open ports. |
| The host passes the listener | It needs the daemon at the moment of the swap. |
| The successor dials everyone, and binds the slot's port when the incumbent has closed it | Chosen. The incumbent now closes its sockets before it wipes its table, which takes seconds at several GB. |

## Against stopping first

`scripts/benchmark-replacement` on a 32-vCPU AMD EPYC VM that ran nothing else: an upgrade of a local cluster under 20,000 updates/s, the two methods alternately on one cluster. Stopping first is the same build on a host without memory for a second table.
A slot is down from the first sign of the record that removes its member until its successor votes and listens. Bytes are the loopback traffic beyond the load's.

One home of 3.1 GB per member, of which 2 slots were replaced, and the cache array's 13 (`--seconds 22 38 --slots 2 --arrays 1 --sectors 7000000`):

| | fill first | stop first |
|---|---|---|
| Longest time that a slot is down | 1.9, 2.2, 2.4 ms | 7.6, 7.2, 7.4 s |
| Total time | 12.7, 8.9, 9.8 s | 15.5, 14.6, 14.6 s |
| Bytes | 6.7, 6.3, 6.3 GB | 65.2, 65.2, 65.3 GB |
| Update p99 of the median second | 6.9, 5.2, 4.5 ms | 9.7, 3.6, 3.7 ms |
| The same before the upgrade | 4.5, 3.2, 2.9 ms | 3.7, 3.4, 3.5 ms |
| Update p99 of the worst second | 17.2, 9.9, 6.4 ms | 14.0, 14.1, 11.8 ms |
| Slowest call | 27, 29, 30 ms | 29, 31, 32 ms |

No call failed, and every sector was verified at the end. Filling first is not better for latency: the incumbent serves the whole copy on the thread that also acknowledges writes.

64 homes of 21 MB per member, all 845 enclaves, in one run of an earlier commit: filling first took 30.6 s and 17.1 GB, and a slot was down for 1.1 ms, at most 9.2 ms.
Update p99 was 7.3 ms, 9.0 ms in the worst second, and 3.6 ms before. Stopping first took 50 s, which outlasted the load, so it has no other figure.

## The fixed delays of a handover

Upgrading 3 homes and 70,000 sectors took 4.4 s, against 3.0 s in release 0.3.0. A host has one spare address, so its 26 enclaves swap in turn, where 0.3.0 swapped all arrays in each of 13 rounds.
By the host's log, a cache member of 5 MB took 74 ms from its first record to its vote in slot 0, and about 6 ms more for each later slot.

| delay | change |
|---|---|
| The budget asked a new successor every 25 ms, and needs two answers before it grants ranges | That interval applies only to a joiner that waits for other arrays |
| The incumbent probes twice, before and after the promise, and waited 3 ms per slot each time | A handover has no stagger, because no other voter has its reason |

With both, and with the command's shorter poll, `scripts/benchmark-commands 3 70000 upgrade` took 2.55, 2.65 and 2.65 s on an idle VM with 32 Zen 3 vCPUs. The three were not timed separately.
Before them, 3 million sectors in 64 homes took 41 s. In 30 s of 20,000 updates/s that covered the first 28 s, no call failed, the p99 was 4.2 ms, and the slowest call took 13 ms. That is one run.
