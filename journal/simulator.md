# The simulator

## Problem

The bugs that matter need several faults at exact moments. A million seeds had to fit in about ten minutes on 24 cores,
which leaves 14 ms per seed, and a violation had to be found without drawing every fault that would make it visible.

## Decisions

**Check what members hold, not only what clients see.** A missing spare reaches a client only if the adversary then kills exactly the right members
before a laggard catches up. The oracle instead removes the worst set of further members after each step, and counts the shards that remain. With spares
removed from the code, the third seed fails. Of the nine protocol bugs that sweeps found, none gave a client a wrong value: they showed as stale, unerased or
too few shards, as a needless error, or as a stall.

**Rebuild the log from the wire.** The oracle decodes and decrypts each entry itself. The committed log is then the linearization order, and
checking a read is a lookup. At the volume, a sector's versions serve the same purpose. A search such as `porcupine-rs` was not tried here: it is
exponential in the writes of unknown outcome, which these runs produce on purpose. The chaos run uses it, so the two checks are independent.

**Inspect one node per step.** A member's memory is scanned only if the step could have changed it. Checks across members use cached views.
A seed takes about 3,700 steps and 4 ms with the test profile.

**Count steps between faults, not time.** An exchange takes 0.2 ms of virtual time and a timeout 20 ms or more, so a fault at a random time almost always
falls between two exchanges. The pause between actions is limited by a number of steps, drawn from 0 to 512 on a logarithmic scale.

**Small geometries carry the sweep.** At 4+1 and 4+2 one fault puts a quorum at its boundary, and a round costs a fraction of the messages.
30% of the array runs and 10% of the volume runs use 10+3 or 10+5.

## What the mutation run changed

The first version passed 100,000 seeds with two failures, and looked strong. Five of 29 mutations then survived 30,000 seeds and every scripted test.

| survivor | cause | change | result |
|---|---|---|---|
| no spares on refill | A refill waits for a read quorum that has applied the write, so a loss needs three replacements behind one laggard | A direct check that a `protected` version has its spare; a script | caught at seed 3. The check also found a real bug, `bugs/missing-spare-taken-for-damage.md` |
| no epoch order at homes | An unblocked attach ends within a few steps, and members tell the predecessor at once | Seeds that only fork signers and block single writers, starting at the fork | caught at seed 461 |
| uncommitted write-back | The mutation changed only lines that already had a committed value, and such a line hides the home copy | Mutate the first write of a line | caught at seed 113, by the total balance |
| serving before the home is attached | Equivalent: the array writer holds commands until it is attached, and members refuse a reader that is not the owner | Remove all three guards | caught |
| first accepted record adopted | Needs three ballots with different records | Seeds that only disturb ballots; a script | only the script catches it |

Wrong guess: that seeds with 30% to 60% loss and delay of Paxos messages would find the two Paxos mutations. They found neither in 50,000 seeds.
The probe and the backoff make competing ballots rare, and the level phase is a second promise. Those rules rest on scripted tests.

A mutant's failure is worth reading. One that only removed a notification failed the durability check, which it could not explain. It had shifted the
schedule onto a real bug, `bugs/forced-level-destroyed-a-good-value.md`.

## False alarms

Each was fixed in the checker, by narrowing an exemption to its cause.

- A corrupted version field detaches the old spare from its cell. Closing that needs a tag check on every overwrite, 86 ns on each of 13 members,
  against a host that can already write to the member's memory. The spare is removed when `stable` passes it. `docs/testing.md` states the limit.
- A peer buffers the shard of an old cell that the host has put back.
- An array that never committed runs no scrub, so it notices neither a corrupt empty cell nor a replaced member.
- A read can time out after the faults stop, when its timeout of 500 ms is shorter than a member's retry backoff. The final check repeats such a read within its own limit.
- The same bit flipped twice, or two cells swapped twice, restores an old cell, for which the limit is tighter. The adversary no longer repeats either.

## Not simulated

Sessions, framing and message encoding, the client library's threads, more than 33 sectors per array, and windows near `MAX_WINDOW`.
The chaos run and the fuzz targets cover the first two.

## One failure in the last million seeds

Seed 315179 reported a retired member that held a shard. The trace shows that the member wiped itself at step 1959, and that the adversary wrote a saved cell into its table
at step 1960, before it exited. The adversary now leaves retired members alone. The check is unchanged.

## Losses beyond the tolerance

The old oracle exempted a sector for good once it had had more than `loss_tolerance` faults, so a majority seal that destroyed every sector would have passed.

**Only a loss or a commit excuses a version.** At those two moments the oracle counts the shards of the voters that the host is not replacing. If they decode, the version must stay decodable at every later step.
Counting at the time of the read was rejected: it would excuse spares that the protocol itself erased too early. Spares count only while a dead member holds `stable` back.

**Count quorums on the wire.** A seal with fewer `Promise` messages than a read quorum must raise `majority_segment`. Its permits come from what the simulated host and operator did, and the oracle computes an order's expiry itself.

**The operator does only what the docs require.** After the faults, an array without spares whose members all crashed gets no order, so a missing automatic seal fails the progress check.

| finding | seeds | cause |
|---|---|---|
| A good value became `Corrupt` with one slot down | 1 in 100,000 of array runs | A joiner became a voter between the probe and the `Prepare`, and the writer sent an entry. The seal assumed that the joiner and a vacant slot held it, and forced it |
| A signer of version 5 committed while only a majority voted | 1 in 100,000 of array runs | The rule was in the writer, whose record lacked `majority_segment` |
| [No commit after a seal](bugs/withheld-ack-stalled-an-idle-array.md) | about 30 in 20,000 of volume runs | The fix of the previous row |
| [A corrupt header spread](bugs/catch-up-copied-a-corrupt-header.md) | 10 in 40,000 | |
| [Seals for ever](bugs/promised-standby-sealed-for-ever.md) | 3 in 25,000 | |
| [A needless timeout](bugs/overtaken-read-waited-for-an-answer.md) | 1 in 4,000 | |
| [A lost body waits for a dead member](bugs/lost-body-waits-for-a-dead-member.md) | 3 in 20,000 of volume runs | |
| No signer attaches | 3 in 20,000 of volume runs | A majority seal lost a line in a run with signers of version 5, whose writes have no header. The design accepts that, so such a run omits its final operations |

Wrong guesses in the oracle:

- That the wire has enough shards of every committed entry. A majority seal can commit one that reached a single member, so the oracle now asks the writer for the rest.
- That an operator knows the newest decided record. It can die with its proposer, and every order for it is then refused.
- That a provisional shard of a committed write survives. A member that has missed two records erases it.
- That a signer serves as soon as its array has recovered. It refuses until its next retry, for up to 1 s.

Nodes of version 5 run the current code behind the old encoding. So the sweep covers dropped fields and messages, and not the old release's behavior.

## Review of the oracle's exemptions

A model that had not written them judged each exemption that came with the majority seal.

| exemption | verdict |
|---|---|
| A final read repeats while a read quorum needs a sealed voter | Kept. It must succeed within the default `read_timeout`, which is the promise |
| `wait_erased` may time out for 4 s after a dead candidate's delayed `Prefill` | Kept. That is the documented hold, and the call must still succeed |
| Refusals for one retry interval after a recovery | Tightened: only for the array that exceeded the limit, not for any |
| A lost sector is skipped, and with it the sum of the balances | Kept. It applies only during the final outage, and the pass after it checks the sum |
| No check of spares through the highest `start` of any majority level | Tightened: a committed write must have its spare unless the member reports damage |
| No header is required in a run that may draw version 5 | Tightened: only once such a node exists |
| Any sector may be corrupt beside version 5 and an undecodable write | Tightened: only the sector of that write |
| A signer of version 5 may report a recoverable array as lost | Kept. That release has no other state for it |

Two expectations were too strict. A swapped successor may still be repairing a header, and the simulated host must not kill a promised candidate whose domain is full.

## Checks that were tightened later

| check | it accepted | it now requires |
|---|---|---|
| Survival beyond the fault limit | Any loss of a sector that had ever been corrupt | A corruption counts like a loss: a version that still decodes after it must keep enough shards |
| Agreement on records | A record without the fields of protocol version 6 at any writer | That this writer has been sent that copy |
| Increments | The omission of any sector whose version is older than the parent | Each sector that the same signer has restored between the two snapshots |
| [Headers](bugs/catch-up-copied-a-corrupt-header.md) | A corrupt cell's header, beyond the fault limit | The right header, or none |
| [Retained tables](bugs/oracle-misjudged-retained-tables.md) | Old shards below any `stable` | That `stable` has not passed the slot's `join_start` |

The first form of the new survival check failed 10 of 8,000 seeds, all by its own fault. It counted spares that `stable` then rightly erased: beside corrupt cells that no member had noticed, and where only the spare was intact.

No random run had a snapshot, a restore and an increment in that order. So the final check now takes a snapshot before its offer and an increment after it, if a sector may be lost. That checks a restored sector in 11 of 4,000 volume runs with majority seals.

Five seeds with a signer of protocol version 5 had assertions on their paths, which the next change of the protocol broke. A test now searches for such runs. In a plain sweep, 4 of 5,000 seeds with majority seals had both such a signer and an upgrade, so it chooses the faults.

With these checks, 775,000 seeds passed on five commits: 120,000 on c9eff552, 30,000 on 46e44304, 70,000 on 817b9c05, 120,000 on 14163672 and 435,000 on 62c303b4. So did 6,000 seeds of the hosts on each of c9eff552, 817b9c05 and 14163672.
That is too few to exclude a failure of one in a million.
