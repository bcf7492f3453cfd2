# Timers, tuning and rare cases

The specifications mixed each safety rule with the timers and heuristics around it, and readers could not tell which was which. They now keep the rules. These sections were moved out of them as they stood at `8f5e774b`, because most values carry their reason. The code has the present values.

## The array

### State

An array's **entries** form one sequence. An entry holds 0 to 64 sector writes and commits as a whole; its sequence number is
their **version**. The sequence is cut into **segments**, each with an immutable **record**:

    Record { segment, start, slots: [{ member: key and release, or vacant; join_segment, join_start }], owner: { key, epoch }, min_release, lifecycle, swapped_slot, history, format, majority_segment, domains }

| a member keeps | meaning |
|---|---|
| table | For each sector, the version, primary shard and header of the newest committed write. A discard keeps its version. |
| provisional entries | The shards of each write above `commit`. At most 2,048 sector writes. |
| spares | For each sector whose version is above `stable`, that version, and its spare if the member got one. With the provisional entries, they form the **log**. |
| `commit` | The highest sequence number known to be committed. Reaching it **applies** an entry: a newer version replaces the table's, and the older shards are erased. |
| `last` | For every sector, the member holds the newest write at or below `last`, or a newer committed one. Entries beyond a gap are stored but do not move it. |
| `protected` | `last`, capped below the oldest entry above `stable` that lacks its spares. Without spares it is `last`. |
| `applied` | `min(last, commit)` |
| `stable` | The lowest `applied` that the members of one record report. It only grows. |
| promise, accepted record | The Paxos state for the next record. A member that has promised is **sealed**. |

Every message names its segment. One from an older segment, or an older record from an unlisted enclave, gets the newer record as its answer and has no other effect.
One from a newer segment makes the receiver ask for that record. All tallies restart with each record. A record whose `min_release` retires its sender is ignored.

A record's `format` is the oldest protocol version of its members: 5 or 6. A seal sets 6 if all members have the proposer's release, and that is the next `min_release`. So a new array's first seal sets it, as does the last seal of an upgrade.
Version 5 drops the later fields of a record. Members therefore take a signer's record only if it has format 6, and otherwise ask a peer for it. In format 6 they also refuse sessions of version 5 from enclaves.

### Write

1. The writer packs queued writes into an entry and sends each member its primaries, and some their spares, with `commit` and `stable`.
   It starts no entry while fewer than 10 voters are reachable, or while a reachable member's spare memory is full. It learns that before it attaches.
2. An unsealed member stores the entry and acknowledges with `last`, `protected`, `applied` and its first gap. It ignores an entry that it has seen.
3. A sequence number commits when the voters' acknowledgments of this segment show it durable, or when every member of the record has it. That is one round trip.
   A voter counts as one shard through its `last`, and as two through its `protected`.

Members learn `commit` from the next message, or from a notice within 20 ms, and `stable` within 350 ms. The writer resends reported gaps from a bounded tail,
which keeps each entry's plaintext and nonce seed, so that a resend has the same bytes.
Each of its messages has an increasing stamp, which acknowledgments echo. Ten echoes of a stamp are a **confirmation**: the writer still
owned the array, and the array was not lost, when it sent that stamp. The caller of a committed write also waits for one, from the same messages.

#### Who gets spares

A member is **late** if it is disconnected, or trails a write quorum by two round trips and at least 10 ms. A delay common to all members therefore makes none late.
The lowest slots among the other voters get just enough spares to commit without the late members and `late_member_margin` more.

| array | margin | shards sent with 0, 1, 2, 3 members slow | the same with them dead | bytes per sector with headers, healthy |
|---|---|---|---|---|
| home | 0 | 13, 17, 18, 19 | 13, 24, 22, 20 | 5,824 |
| cache array | always 3 | 13 | 13, 12, 11, 10 | 8,320 |

When the choice changes, a member gets the spares of the entries above `stable` that it has acknowledged, without their primaries. No shard is sent twice unless it was lost.
A member decodes its own spare from its peers if a seal needs it, or if `stable` has not passed the entry within 2 s.
That moves ten times the bytes, so every member gets spares while `stable` is blocked: a member is disconnected or silent for 500 ms, or 2,560 committed writes are above it. So does every member while one has a successor or is asked to leave.

### Read

The writer sends a request id, up to 128 sectors and `position`, its `commit`. An unsealed voter with `last >= position` answers from its table.
The writer asks 10 responsive voters, and the rest after a timeout. With 10 answers it takes the highest version and decodes it. It never falls
back to a lower version. Ten unsealed answers prove that no later segment had begun.
It repeats a request for more than 4 sectors only after the member has acknowledged a later message, because until then the answer may be queued.
A sector that does not decode is corrupt only once two requests have proven it lost. Otherwise the read times out as unavailable.

If a write to the sector commits while the request is open, members may have erased the older shards. The read then returns that write's value,
still only after 10 answers.

#### Headers

A write's 16-byte **header** has its volume sector, volume version and tombstone bit. Every member gets it whole, encrypted with AES-256-GCM-SIV and bound to (array id, sector, version), in 32 bytes.

| | rule |
|---|---|
| Storage | Outside the cell. The cell's tag is masked with it, so a corrupt header is a bad tag |
| Catch-up, refill, repair and prefill | One holder of the version suffices. An undecodable write is stored as its version and header |
| A write without a header, as from protocol version 5 | It clears the old one. Acknowledgments report that a member has such a shard, so that the signer can write the sector again |
| `FetchHeaders` | A read, with the same quorum, of only versions and headers. The signer takes any authentic header of the newest version |
| A body that does not decode | Each answer without a shard has the header, and a tombstone is complete without its body. Any other sector is corrupt once it is proven lost |
| A damaged cell | A member of the cache array still answers with the version and header. A member of a home does not |

#### Labels

In a geometry without spares, the first 10 bytes of each data shard (64 / k, rounded up) form a second stripe without a body: the sector's **label**. It holds the encrypted header, under a nonce of its own, with a tag and a checksum.
The code treats each byte offset separately, so the first 10 bytes of any 7 shards decode it. Members store, repair and refill it as part of the shard.

`FetchLabels` is a read whose answers have only those bytes and the header. The signer needs the label only if no answer has a valid header. A member checks the whole cell's tag first, and every rule above applies.
It also keeps each sector's version and label bytes outside the table, and answers from that copy for a cell that is not intact.
A repair that cannot decode the sector decodes its label from the peers' copies, so the label outlasts refills. If that is a discard, it repairs the cell too.

A new owner reads all labels with `LabelScan`, in ranges of 512 sectors. Each unsealed voter that has applied the owner's commit answers with the SHA-256 of the range's versions, from its copy outside the table.
Once 10 digests are equal, one of those members sends the versions and headers, 40 bytes per sector. The owner falls back to `FetchLabels` for a header that does not authenticate, for a range without 10 equal digests, after 500 ms without a reply, and before record format 6.

Members answer `FetchLabels` for any signer, so that it can check the labels before it fences the owner.

### Seal

Attaching a writer, replacing a member, leaving, raising `min_release` and resolving orphans are one operation: the voters end the segment and pick
the next record by single-decree Paxos.

1. **Probe.** Ten voters must answer, so an isolated member cannot stall the writer. A member that answers is never removed.
   For a join it lasts up to 280 ms while another member has been silent for less than 500 ms, so that the joiners of one failure share a seal.
2. **Prepare.** Collect at least 10 promises, each with `last`, `protected` and any accepted record.
3. **Choose.** Adopt the accepted record with the highest ballot. Otherwise `start` is the highest version that would be durable if the slots that did not promise held everything.
   So every committed write is at or below it, and the promises alone decode all of it. Without spares it is the fourth lowest `last`.
4. **Level.** Wait until 8 voters that the record keeps have `protected >= start`, by catch-up. For an adopted record any 8 do. If that stalls, start again with a higher ballot and wait for more promises.
   This includes committed writes, because a holder that the commit counted can miss two records and erase its shard.
5. **Accept.** Eight accepts decide. Accepting a ballot also promises it.
6. **Install.** Coming from the previous segment, a member applies the entries through `start` and erases the rest (**rollback**).
   Coming from an earlier one, it erases all provisional entries. A member that is no longer listed wipes itself and exits.

| cause | next record |
|---|---|
| an `Attach` from a signer that proved the credential, with an epoch above the owner's | that owner |
| the proposer's host asks it to leave, and the promises show the margin | its own slot has a successor that is ready, or is **vacant**: down, left out of `stable`, and open to a join |
| a candidate is ready for a slot whose member does not answer for 40 ms | that slot has the candidate, as a voter |
| `Join` from a blank attested enclave, naming the occupancy that it replaces, whose member does not answer for 40 ms. After a `move` it also carries a margin, which the promises must show | that slot has the joiner |
| provisional entries, and 10 voters that have not heard the writer (1 s at the proposer) | unchanged |
| a request signed by the release key, when no member runs an older release | that `min_release` |
| `ChangeLifecycle` from the owner | that lifecycle |

Full spare memory is no cause: writes pause until the member that blocks `stable` answers or is replaced.

A writer sends no entries to a member that has answered `Sealed`. One that finds itself as the owner in a newer record treats `start` as committed and resends the rest unchanged.
With another owner it is **fenced** for good, and its open writes have an unknown outcome.

#### Attach

A signer first sends `Inquire`, which changes nothing. Each member answers with its clock as a **challenge**, and says whether the owner has a session.
Once 10 voters have answered, the signer sends `Attach` with each one's challenge. A member drops the request 3 s after that challenge, so a signer that has given up fences nobody later.
A record that some voter has already accepted can still be decided.

A member also says whether a read quorum of its peers answers it. It passes a standby's `OwnerQuery` to the owner, whose `OwnerReport` lists the homes that it cannot use.

#### Leave

A host never ends a voter. It asks the member to leave, with a **margin** and the other slots that will leave with it, and repeats that request; it expires after 3 s.
The member proposes a record that vacates its own slot, but only if the undamaged voters that promised, without those slots, number at least 10 plus the margin.
One record follows a segment, so two members cannot both leave on the same promises. The probe makes the same count first, so a refusal seals nothing.
Before it vacates its slot, the member makes each other voter check all its tags, by `FetchLabels`, and counts only those that have. An older peer gets `Fetch`, and counts only if every cell is intact. The check permits only the next proposal: a refusal, a failed ballot, a new record or an expired request discards it.
A second probe repeats the count between the level and the accept, because the level can detect damage.
Each count waits 300 ms for the members that it lacks, or 20 ms if an attach waits. Refusals double that time, up to 2.1 s.
Other voters yield to a proposer for 40 to 80 ms, plus three times the round trip that its probe has measured (at most 2 s). The first part quadruples with each recent segment in which it was too slow, up to 250 to 500 ms, or 2 to 4 s in format 5.
A member that does not vote wipes itself at once. A **handover** is the same request, except that the member waits for a successor.

#### Failure domains

A record has `domains` if it has format 6, or if its members and those of the previous record have one release: for each slot, a hash of the name of its member's failure domain, and the layout generation under which it got that name. A vacant slot keeps its last one.

| message | rule |
|---|---|
| `Join`, `Prefill` | Voters refuse the sender if its domain already has `f` slots, unless the slot is one of them. They also refuse a change of the slot's domain if another slot got its domain under a later layout generation than the sender's, because the names may have changed. The earlier changes of the same record count, also in a majority seal. If they leave a joiner no capacity while the level has stalled, its slot becomes vacant. A sender without a domain, as in a local cluster, is exempt. |
| `Promise` | The next record takes the sender's domain, without a limit. A voter whose domain differs from the record's proposes a seal. So the domains enter after a creation, an upgrade or a rename. |

#### Lifecycle

A record is `Active`, `Importing { source }` or `Retired { successor }`. Only a genesis with an `import_source` begins as `Importing`. The changes are `Active` to `Retired`, `Importing` to `Active`, and in format 6 one successor to another. Migration uses them.

- An `Attach` names a lifecycle, and is void under any other. A signer names `Active`.
- A `ChangeLifecycle` counts only from the owner, and ends with its segment, or 3 s after the `Presence` whose challenge it carries. A record that changes the owner keeps the lifecycle.
- A record's `history` is `ImportFinished { source }` after `Importing` to `Active`.
- A writer gives up on a retired record at once, unless it named a retirement. For any other mismatch it waits until 7 unsealed voters answer `WrongLifecycle`, because its record may be old. With a fixed epoch, it reports an import and keeps asking.
- The owner sends `OwnerHasStartedExport` when it begins an online migration, and `OwnerHasDetached` when it closes. Members only report them to their hosts, for `ramvault down`.

### Majority seal

Freshness needs fewer voters than decoding. With 7 to 9 left, a **majority seal** replaces the other members, and the array serves again once 10 slots vote.
The cache array then keeps every sector at rest. A home keeps only the writes that still have enough spares, its discards, and each sector's version and header. With fewer than 7 voters, the array is **lost**.

#### Safety rules

| step | rule |
|---|---|
| Permission | The record has format 6, or this seal can set it. The probe finds a majority of voters but no read quorum, and each member that does not answer is **removable**. |
| Removable | A **recover order** names the member. Or the array has no spares, and a `Join` or a `Prefill` says that its host saw that member exit. A declared death and a timeout count for nothing. |
| Prepare | Every member that answered the probe promises, also one that refills. An accepted record is adopted even if it keeps dead members, and another seal follows. |
| Choose | `start` covers every write that may have committed, decodable or not: one that would be durable on the voters if the removed members held it, or that every promiser holds. The record sets `majority_segment`, and gives each silent or vacant slot a candidate with shards, or else its joiner, or leaves it vacant. It grants no other request. |
| Level | A majority of the promisers reaches `start`. Once every promiser has listed or declined the log through an undecodable write, a member stores that write's version and header without shards. No holder gives a shard up. |
| Accept | A majority decides. Any proposer that adopts such a record uses the same level and quorum. |
| Refill, repair, catch-up | A majority of answers ends a gather only once every occupied slot has answered or declined. Catch-up passes an undecodable committed write on the same condition. |
| Until 10 slots vote | Members acknowledge no entry above `start`, so nothing commits. Those with spares report no `applied` above `stable`, so the joiners can still decode from the spares. |
| Signers | Commits, reads and confirmations keep their quorums, which the at most 6 unsealed members cannot form. The owner learns that `majority_segment` rose before its open writes commit, because their bodies may be lost. |
| Signers of version 5 | They write no headers and do not notice the seal. In the cache array, the level gives up a write without a header only if it has committed and the owner is connected, and otherwise waits for the missing members. A recovered home answers their writes with `Sealed`. |

A recover order has the array id, the segment, the keys of the dead members, and a challenge from each receiver. The control key signs it and the host verifies that, because a host that forges an order gains nothing over killing the members.
A seal that only fills vacant slots removes nobody, and needs no order.

#### Retained tables

A candidate that a record lists without a swap, by a majority seal or by its own `Join`, refills as a joiner over the table that it has. A home with 9 voters and a filled successor so keeps its sectors at rest.

| | rule |
|---|---|
| Who is listed | A candidate that has asked in the last 3 s, with a log that reaches `stable`. In a home it precedes a blank joiner, so one that has just died needs a second `recover`. In the cache array, whose majority decodes every sector, the joiner is first |
| Its `FetchDeclined` | It has the retained shards. They complete a decode of the version that the voters name, and count in no quorum. A gather takes them only after a majority of answers, and erases those that are older than an answer |
| Its refill | A newer version replaces a cell, and an unknown version erases it |
| Its `applied` | It reports that of the candidate until it has every range, so `stable` waits for the erasure of its older shards |

#### Timers

The probe waits 40 ms for the removable members, and keeps any that answers it or the `Prepare`. An answer during the level ends the ballot. An order ends 10 s after its challenge, with its segment, or when a probe finds a read quorum.

#### Reported state

A slot is **unfilled** if it is vacant, if its blank enclave knows that the member has exited or was declared dead, or if its joiner's refill is blocked. A silent slot never is.

| unfilled slots | state of an array without a read quorum |
|---|---|
| up to 3 | unavailable |
| 4 to 6 | recoverable; lost in format 5 |
| 7 or more | lost |

### Catch-up

A member with a gap asks its peers for their logs after its `last`. Its `last` is at or above `stable`, so the spares still exist. It asks six peers, and the rest if those lack shards.
A peer lists every write in the range that no committed write supersedes, and reports its `commit`. The member skips a write only if a peer that holds
the range omits it, and then moves `last` only once it holds everything through that `commit`. Until then it asks for the peers' whole logs.
A member whose refill could not tell a sector's version serves no range below its base until that sector is repaired or overwritten, and counts as damaged meanwhile.
If no peer serves, the member asks for their lists of such sectors, and for their logs without them (`PartialCatchUp`). It erases its older cells of the sectors that all its sources list, and their versions become unknown.
The writer gets 20 ms to fill the gap first, or 300 ms from its last message while the entries may still be in its queue, unless the gap exceeds 512 entries or a seal needs it. For such a gap, or while a read waits, the member asks every peer at once.
It asks for each further part from the peers that supplied the last one. A reply of 16 KiB or more postpones retries by up to 5 s, so that a slow link drains. A peer that answers a later probe first is asked again at once. The member keeps up to 16 reads meanwhile, and answers each when it reaches that read's position. A read or a level shortens a backoff to 250 ms, or to four times the latency.

While `stable` is behind and does not move for 500 ms, members exchange their progress, so catch-up and spare removal need no writer. These reports never count toward a commit.
With spare memory over three quarters full, they wait only 20 ms. A member that does not hear the writer reports each step of its catch-up.
The exchange and the scrub also send the record to the address of a silent slot, so that a replaced member that still runs there exits.

### Refill

A joiner takes live writes after `join_start` at once, and reports as if it held everything before, so `stable` keeps moving. It answers no read, declines its peers' fetches, and counts in no commit.

It asks for each range of 128 sectors (256 in an array of 262,144 or more) from one voter, the **decoder**. The decoder gathers 10 tables that have applied the record's `start`:
its own, and those of the voters that owe it the fewest answers. It verifies and decodes each
sector's highest version, and sends the finished shards to every joiner that still needs the range, whichever of them asked. Each link so carries about one enclave's size.
A joiner stores versions at or below `join_start`, with the spare if above `stable`, and leaves newer ones to the log. A dead decoder or source costs one timeout.
A decoder ignores a request for a range that it has just sent to that joiner.
While a part of an awaited reply has arrived, retries wait for up to 60 s. A decoder reports each timeout to its joiners with `RefillPending`.
Otherwise a decoder repeats a `Fetch` only once the source has answered a later, empty one, which follows a queued reply. A joiner tests its decoder in the same way, and waits four times as long for each further silent one, up to 8 s.
A sector that the decoder could not decode in time is left to the joiner's own repair.

A joiner becomes a voter when every range is done, it has applied every version that it left, and each damaged sector is repaired or proven lost.
While it waits only for repair it also answers a `Prepare`, as a damaged member, so that a seal can replace the dead source that it waits for.
It also votes, as a damaged member, once its repair shows that fewer than a read quorum remain: the other slots are vacant, refilling, or **restarted**. A slot is restarted if the joiner has no session with its member, and a `Join` names it.

A joiner's slot counts as unfilled only after a **refill check**. While a slot is restarted, it sends the other members a `RefillCheck`.
Each answers when it has no session with those members either, and no refill gather with their responses. The answer follows every range that it has sent. The refill is blocked if all have answered, a range is missing, and fewer than a read quorum remain without the joiners in that state.

The host's repair budget limits the ranges that a joiner has open. A limit expires after 3 s, and no safety rule depends on it.
Within that limit, a joiner has between 2 ranges and 24,576 sectors open. It opens more while replies are fast: within 9 times their unloaded latency, and within 50 ms of the fastest. It closes one for each queued reply, and halves the number when none is fast,
so that joiners that share a link or a CPU do not queue beyond their timeouts. A decoder's timeout follows the latency of its replies.

A voter queues the requests of other enclaves for cells, and decodes a range 32 sectors at a time. Each timeout runs one such step, after the enclave has answered its clients.

### Prefill

A **candidate** is a blank enclave that fills its table while no record lists it. One seal, the **swap**, then makes it a voter in place of the **incumbent**.
The slot's redundancy does not drop, whatever the table's size.

| kind | source | replaces the incumbent | if a silent incumbent answers again |
|---|---|---|---|
| **successor** | the incumbent's own cells and log, at a tenth of a refill's traffic; while that is silent, as a standby | when that asks to leave and has the margin, or is silent | it goes back to copying |
| **standby** | decoders and catch-up, once 10 voters have found the incumbent silent, or its log stuck below `commit`, for 500 ms | only while that is silent | it wipes itself and exits, when 4 voters refuse it |

1. **Hold.** Each source keeps reporting its present `applied`, and raises that only to the candidate's. So `stable` does not pass the candidate, and the log keeps every write that it lacks.
   The highest of these first holds is the candidate's **base**.
2. **Fill.** It takes each sector's newest committed version from ranges, within the host's repair budget. That makes it complete through its base, however fast the writer is.
   It also follows the log, which raises the holds: every 20 ms from the incumbent, or by catch-up once it has all ranges.
   It tags each cell itself, and repairs what its source could not supply. The incumbent's slot counts as silent in a proof of loss.
3. **Promise.** It is **ready** when it has every range, and no sector waits for repair. A voter whose probe allows the swap asks it to stay until the next record, and seals only after that promise. It lists the candidate if that has reached its hold.
4. **Swap.** A record swaps at most one slot, and none if its level could be forced. The level brings 8 other voters up to `start`, so the candidate is like any voter that lags, and votes as soon as it has the record.
5. **Exit.** The incumbent ignores that record until 7 of its members have sent it. If all that know it die first, the old segment still has a majority.

The host gives each new enclave the keys of the enclaves that it saw exit, or that an operator has declared dead. The enclave sends a `Join` only while its slot is vacant or lists one of them. Otherwise it is a candidate.

| event | result |
|---|---|
| Too few voters accept the candidate | It waits without shards. Its holds start again every 3 s, so `stable` advances. |
| The candidate dies or is cut off | Its holds expire after 3 s, which is how long it can delay `stable`. The incumbent stays. A sealed member keeps its holds. |
| It sees a `stable` beyond its log, or another occupancy of its slot | It wipes itself and exits. |
| Its holds expired, and catch-up reaches no new one within 10 s | The same, while a read quorum answers it. |
| The slot is vacant before it has begun | It joins as any blank enclave. |
| The connected owner cannot reach a successor | A handover waits. |
| Several candidates for one slot | All fill. One is listed, and the others exit. |
| A successor is behind, and has copied no log for 3 s, or for 500 ms while spare memory is over three quarters full | The incumbent drops its hold. Until then, the writer waits for the successor at the spare limit. |
| A successor's `applied` has not risen for 3 s while it is behind, and no host asks the incumbent to leave | The incumbent drops its hold. |
| The incumbent has a wrong shard with a valid tag | The successor copies it. The incumbent passes each repair hint on, and hands over only once the successor has begun that repair. Its peers learn the sector from its repair (`FetchSuspect`), and pass the hint on while it is silent. |

### Integrity

A stored shard has a 64-bit tag, under a key that only its member has, over (sector, version, primary or spare, bytes). The tag is checked on every use.
The tag's nonce has a **counter** that no other cell of the member shares. The member keeps the current counter of each sector outside the table, 0 if it was never written, and accepts only that cell.
It keeps the tag and the counter of a spare or provisional cell outside that cell too. A member that skips a write because the cell is damaged invalidates the counter, so undoing the damage does not help.

| fault | detection | response |
|---|---|---|
| changed bytes or version, or a shard moved to another sector | the tag | The member answers "unknown" and repairs the sector from a read quorum. A quorum needs six intact answers to name a version. |
| an old cell put back with its old tag, or a zeroed cell, on any number of members | the counter | As for changed bytes. |
| an uncommitted or rolled-back shard copied into the table | the tag, which a cell gets only when its write commits | As for changed bytes. |
| a wrong shard with a valid tag | the stripe's checksum | The decode is retried without each subset of slots, and the slot at fault repairs. |

The scrub decodes every range and compares all shards with the parity, once per 15 minutes where the size allows (at most 10 ranges per second and member).
It starts with the array, and repeats a range whose gather did not finish. Each slot has every 13th range, and its member also takes those of the following slots that do not answer. Each member and each filled candidate also checks all its own tags in the same period.

#### Repair

A member records every sector that it knows to be damaged, in a sparse bitmap with no cap. `damaged_count` is their exact number, and `status` counts a member with any as down. A margin does so unless each is proven lost, and has its label if the geometry has labels.
It gathers 128 of them at a time from all slots. A sector stays damaged until all its cells have valid tags, provisional ones included.

If bad tags leave a committed version undecodable in catch-up, the member stores the version without shards, which counts for `last`. It also puts a **hold** on it:
it reports `applied` below that version, so that peers keep their spares. Only intact shards, a newer write or a proof of loss ends a hold.

A sector is **proven lost** when two gathers, the second started after the first has ended, both find that it would not decode even if every silent slot supplied its shards.
A silent slot counts as one shard, or two above `stable`. A joiner that declines the request counts as none. Each shard that the second gather lacks must have been lacking in the first,
and its member's `recurrence_count`, which rises when a repaired sector is damaged again, must be the same, so that they were all lacking at one time.
A member's answer marks each sector that it has proven lost and applied no write of since. With such an answer, silent slots count as no shards.
Reads of a lost sector fail, other sectors are unaffected, and an overwrite heals it.

An uncommitted write is stored without shards only by a majority seal, or by a **forced level**: three attempts to level, by any proposers, have stalled, and every member that the proposed record keeps has promised.
Until then such a write blocks the seal, because a slow member could still decode it or show that it never committed. A joiner's refill must therefore end first.
Later ballots of that segment do not count a write that was stored so, and an unforced level makes the member decode it again.
Nor does an unforced level count a committed write of which the member could not decode its primary or its spare, whichever segment or level stored it: a slow holder that has missed the commit would erase its shard after two records, and a swap would remove it.
That lasts until the write is repaired, overwritten or proven lost, or `stable` has passed it. The sector counts in `damaged_count` until it is repaired or overwritten.

## The volume

### Attach

1. Probe every array, which fences nobody. While the previous signer is connected, continue only when each array answers with a read quorum, and a member of each home has round trips with that many voters, or the array is out of service:
   it is lost, that signer reports that it cannot use it, or 4 of its members lack a quorum among themselves and that signer has none there either. `Volume::probe` ends here.
   A home that a migration has yet to activate holds an attach back too. An attach or a migration then waits until every label is readable, because a connected signer may have the only copy of a damaged line.
   For the same reason, an attach waits while that signer reports a restore. A signer that is silent for 250 ms is fenced.
2. Attach the cache array with an epoch above the owner's. One writer wins each epoch, and the others return to step 1.
3. Attach every other array with that same epoch. An array refuses an epoch that is not above its owner's, so a stale signer cannot take a home after its successor.
4. Meanwhile, read the label of every line. One that cannot be read fails the attach, because it could hide any sector's newest value. So do two lines for one sector.
   If labels still arrive at `attach_timeout`, the attach succeeds and operations wait for the rest. In a migration, each label restarts that timeout.

The volume serves once the labels are read, and an operation waits for its own homes.
A writer that is fenced on any array is fenced for good: it fails every operation and wipes the sectors in its memory. Like one whose attach has failed, it sends nothing more.

### Background load

A successor loads a line's body when an operation needs it, and the others in the background, most recently written first. A body that cannot be read fails only
its own sector, whose line stays until the sector is written. The home's copy replaces it only by a version proof.

If the whole volume stays in memory, the writer also loads every other sector, so that every update takes one round trip. The homes take turns, and an unavailable one continues when it returns.
Such a read is stored only if its sector has had no line and no value since it was sent.

These are **bulk reads**: one command to a home's thread, one request to each of 10 members and one event for up to 128 sectors. They follow the rules of any read.
Between 32 and 4,096 sectors are in flight, and at most 1,024 on a path of under 2 ms. That window shrinks when a batch takes longer than twice the fastest one, and at least 1 ms longer, so the load yields on a slow or shared link. A small window has batches of 32.
A batch starts only while no operation waits for a read from that array, and no write bypasses the cache array.

The lines load in 4 batches of 32 at a time. If the volume does not stay in memory, they wait while a caller waits for a commit or a read.
`ramvault_client_unloaded_sectors` counts what is left.

### Operations

Writes, batches and updates queue for a FIFO lock on each of their sectors at admission, before they wait for an attach or a load, so they take effect in the order of their calls. They release it when they are sent, not when they commit, so writes of one sector pipeline.
A batch joins all its queues at once, which rules out deadlock. It fails as soon as one of its homes is known to be unavailable, attached or not, which unlocks its other sectors. If it delays a call that does not need that home, it fails once the home has been silent, or paused at its spare limit, for a fifth of `operation_timeout`. Reads take no lock.
After a silence or pause of that length, its waiting writes keep at most half of `max_open_operations`, and the newest fail as `Unavailable`. So does a new call that would wait for it, while all such homes together have that half and this one has its share of another quarter.
Before that, a home with 1.5 times its share of the operations gets none of the last eighth, once a call that began after its last answer has succeeded.

| operation | steps | round trips, sector in memory |
|---|---|---|
| read | take the newest assigned value, or load it from the line or else the home; wait for its commit and a confirmation | 1 |
| write | assign a version, send, wait for the commit | 1 |
| conditional write | load the sector if necessary. On a match, write. Otherwise report the version as a read would | 1 |
| batch | up to 64 distinct sectors, each with an optional expected version, in one entry under one version | 1 |
| update | give the caller's function the newest assigned value, unconfirmed; then write or discard, or complete as a read. It never conflicts | 1 |
| update of many | lock and load up to 64 sectors, then call the function; wait for the commit of each kept sector, then send the others as a batch. If all are kept, complete as a read of each | 1 |
| discard | write a tombstone; acknowledge once the home has committed it or a newer value | 2 |
| `wait_erased` | wait for the sector's newest value to commit, send it to the home, then wait for `stable` on the home and the cache array | until all 13 members apply |

A conditional write or an update of a sector that is not in memory takes one more round trip. A read does not.

An update's function can see a value that never commits, or that a successor has replaced. The update then fails, so act on the function's result only after it succeeds.

`wait_erased` refuses a version that is newer than the sector's, since the value before it would still be stored. It wipes the writer's own older copies, but not a body that a caller still holds.

### Overload

| check | where | refuses as `Overloaded` |
|---|---|---|
| Admission | the caller's thread | A call behind 64 or more open ones, if their number times the measured delay per call exceeds its budget. The budget is a third of the time that it has beyond the shortest latency, or all but 1 s |
| Before a write is sent | the volume's thread | A write that its array's queue would commit too late, with a margin of half that queue's delay |

The delay per call comes from the last successes, and from calls that missed their deadline although their arrays answered, by Little's law. Both checks need a measured queue, so a burst onto an idle volume, a long round trip or a stall alone refuses nothing.

### Routing

A **direct write** goes straight to the home. It is allowed for a single sector that has no line and no uncommitted release: a successor would load that line, which would hide the write.
It is sent only after a confirmation, which costs a round trip, because the home would commit a fenced signer's write until the successor has attached it.
An `update_many` that keeps another sector never writes directly, because a successor can change that sector before it fences the home.
A batch of such sectors within one home is direct if it would exceed that home's quota of lines, or wait for one.
Everything else goes to the cache array, after any uncommitted direct write of its sectors has committed.

One rule depends on the load: while the open writes and updates have more than 2,048 sectors, a single write of a sector without a line **bypasses** the cache array.
`AlwaysDirect` always bypasses it: a write of a sector that has a line still goes there, but the line is written back at once and discarded. `AlwaysCache` never writes directly.

`Automatic` also writes directly where the write would wait for a home anyway: a discard, a write behind an uncommitted direct write of its sector, and a write for which no line is free.

A home's quota of lines is twice its share of all lines, and at most half of them if there are other homes. A batch that starts below the quota may exceed it, and that home's lines of it are then written back at once.
Half of the lines are reserved for the homes in equal parts, because a lost home keeps its lines.

### Write-back

A line stays until it is evicted, for any length of time, also across `close` and attach. So the home keeps an overwritten value until then. A tombstone, also one that a successor finds,
and the sector of a `wait_erased` are written back at once.

Only a value that the cache array has committed goes to the home; an uncommitted one could be half of a batch that is rolled back. When the home has committed it and the sector was not written again,
the line is **released**: a discard in the cache array frees it. So a successor finds the same lines free.

| question | rule |
|---|---|
| when | less than an eighth of the lines is free beyond the reserved ones, or a home has used seven eighths of its quota |
| which | the least recently written lines of the home that has the oldest |
| how fast | at most two for each write that needs a line, unless a write is waiting. An idle volume evicts nothing |
| batch | 16 sectors, and 64 while that many write-backs are uncommitted. At most a quarter of a home's share of the lines |

### Lost bodies

After 4 to 6 losses, an array's majority seal keeps the header of each sector's last write, and may lose its body. A **rewrite** sends a value from the signer's memory again, under the same version, and so changes no sector.
A home gets only the committed value of a line. Any other value follows its own write in the same array, so no batch is split.

| event | the signer |
|---|---|
| The cache array is reported unavailable | rewrites its committed lines to their homes, newest first. They stay lines |
| A home is reported unavailable | keeps that home's sectors of the read cache in memory, up to `read_cache_sectors` for all homes |
| An array has a majority seal | does the same. It also rewrites the sectors of its open writes there, whose calls end as `OutcomeUnknown`, and repeats its open write-backs, which release no line. Then it **restores** the array: it reads every header, and rewrites each damaged sector that it has in memory or in a line, and each tombstone |
| Members report sectors without a header, which release 0.3.0 wrote | **backfills** that array: it reads every header, and loads and rewrites the sectors without one. One batch of 128 is open at a time, and at most one starts per 20 ms while a call is open |

A load that cannot decode a body reads its header from 10 voters. The **version proof** then accepts an authenticated copy with that header's sector and version, and rewrites it. For a line, that copy is the home's, so the load needs the home.
The sector's entry must have had no value since the load began, which rules out any write, write-back, release or newer line. A sector without a header has no proof.

Without a copy, the sector fails as `LostSector` until it is overwritten. A tombstone and an unwritten sector need no body, and read as before.
A batch can so lose some of its sectors, which then refuse; none returns its earlier value. A lost line without a header fails every attach, because it could be any sector's.

### Snapshots

A snapshot of version `S` has every write below `S`, and no other. A batch has one version, so `S` splits none.

1. Take `S`, the next version, and make every sector **pending**.
2. Wait for the commit of every earlier write, and for a confirmation. A sector with an open write to a home that is reported unavailable is **missing** instead.
3. Before a write of a pending sector is sent, keep the old value. An unconditional write first loads it if necessary. If that fails, or takes a quarter of the write's remaining time, the write proceeds and the sector is missing.
4. The scan returns the kept values first. It takes each other pending sector from memory, from its line, or from its home with a bulk read. A read counts only if its sector is still pending when it is answered.

A kept or returned sector is no longer pending, so a snapshot holds each sector at most once. `wait_erased` wipes a kept value, and the sector is then **erased**.
A scan does the unavailable homes last, and can continue after their timeout. It reports the sectors of a lost home as lost.

| limit | value | beyond it |
|---|---|---|
| Open snapshots | 4 | `Overloaded` |
| Values that a snapshot keeps | `max_snapshot_sectors` | the snapshot fails, and the write proceeds |
| Values and reads ahead of the caller | 8,192, and a quarter of that option | the scan waits |
| One step on the volume's thread | 256 sectors | other calls go first |

An increment since `X` has the sectors whose version is at least `X` or unknown. From its first snapshot on, a signer sets one bit per write, in a bitmap for each of the last 8 intervals between snapshots; older ones merge.
If `X` is older than that first snapshot, every sector is a candidate. The scan then takes its version from memory or from its header, and reads only the changed bodies.

On 32 AMD EPYC vCPUs, beside 20,000 updates/s on 3 million sectors (`cargo run --release -p ramvault-cli --example time_snapshots DIR resident|uncached`, three runs):

| the volume | full scan | update p99 during it | with increments every 5 s |
|---|---|---|---|
| is in the signer's memory | 2.3 to 2.6 s | 1.1 to 1.6 times the steady one | 0.9 to 1.2 times |
| is not | 10.6 to 15.5 s | 2.4 to 3.1 times | 1.0 to 1.1 times |

### Restore

backup.md has the files and the runbooks. The volume trusts that each copy is authenticated, and nothing else about a backup.

| loss | steps |
|---|---|
| Bodies, after a majority seal | Pin the sector's entry, read its header, and give the copy to the version proof. A proven copy is rewritten under its version. A withheld or replayed backup can so only leave a sector lost |
| A home | Migrate. After step 4, import the backup's copy of each sector that the source has lost as unverified |
| The volume | Attach a new, importing volume with an epoch 65,536 above the backup's. Import every sector as unverified, the unwritten ones too. Then activate it |

A restore's target imports from an id that is derived from the old volume's, so neither a restore nor a migration takes the other's target. Only the attachment that has written every sector can activate it, and a repeated restore writes all again.
A sector that is missing or erased in its newest backup is imported as lost, without a version. One that is lost there takes an earlier backup's copy.

#### Unverified sectors

The mark is in the sector's authenticated header, so scans, migrations, rewrites and successors keep it. Release 0.3.0 refuses the credential of any volume that was imported into.

- Every read, write, discard and update is refused. In a volume that was created as importing, an unconditional write therefore first loads a sector that is not in memory.
- An acceptance locks and loads the sector, checks its version, and writes it under a new one. An unwritten sector keeps version (0, 0), and so stays unwritten.
- A version proof takes the mark from the stored header. A lost unverified sector reports no version, because a migration would store that without the mark.

### Migration

Every array carries the volume's lifecycle. A migration attaches and changes the cache array before any other. The code is `ramvault_protocol::migration`.

1. Probe the source, then the target. Let `e` be the highest epoch of any array. Both attaches ask for exactly their epoch and the probed lifecycles.
2. Attach the target with `e + 2`. Each of its arrays must be `Importing { source }`, as its genesis makes it.
3. Attach the source with its own next epoch, which fails if a signer has attached since the probe. It may already be retired, if it names this target.
4. Read each sector from both, past any cache. It is done when the contents and the versions are equal. Otherwise write it under the source's version, and compare again in the next pass.
   A lost sector is a content too. The target's copy stands in for one that the source cannot read if it has the lost version, or if a retirement names the target.
   At most 8,192 sectors are being read and as many written. Five passes that finish no sector fail the migration.
5. Read every home of the target, and repeat that until this step ends; a failure withdraws the request. Change the source to `Retired { successor: target }`. The cache array's commit is enough after a timeout.
6. Read every home of the target again, and change it to `Active`.

Step 5 commits only for the owner that read the copy, and step 6 only for the owner that verified it. So an attach in between makes the step fail, and a target serves only if it holds the last state of a source that never serves again.
A home's majority seal fails the migration's attachment, because it can lose verified sectors.
A later migration repeats all steps, unless the source is retired and the target's cache array has ended its import. Then it compares and activates only the remaining homes that answer. Until then, a signer gets `InactiveVolume` for their sectors.

To replace a target that is still importing, the same steps run with a new one, and step 5 changes the successor that the source names. Before that step, the migration attaches the failed target as `Importing`: its cache array, or else all of its homes.
That proves that it has never served, and fences any migration to it. One that attaches it later also attaches the source later, which fails or makes step 5 fail. Only the source's cache array decides; a home that missed the change keeps the old name.

`Volume::retire` is step 5 without a successor. The signer serves nothing after the first array's commit, and stops asking at its timeout if none has committed.

#### Online migration

`Volume::migrate_to` uses the signer's attachment as the source's, so it replaces steps 1, 3 and 4. It probes only the target, and then reads the source once, so that a fenced signer disturbs no other migration. The importer's epoch is above the signer's.

1. Every sector starts as **pending**. A sector becomes pending again when a write of it is *sent*, because a timed-out write can still commit.
2. Take a batch of pending sectors that share few homes, and read each from the source once. The read waits for the newest write's commit. Write those that differ, and read them back.
3. Repeat until at most 4,096 are pending and another round would not halve them. Check that every home of the target answers.
4. **Pause**: hold new calls, and continue with step 2. After 500 ms the pause ends by itself, and step 3 follows.
5. **Freeze**, if the pause still lasts, no operation is open and no sector is pending. The volume's own thread checks that in one step, and never sends a write afterwards.
6. Retire the source and activate the target, as above. The importer then drops its restrictions, and serves the held calls and all later ones in order.

A frozen signer never serves from the source again, because its retirement may still commit. It keeps no state of the migration outside its memory, so after a crash the offline steps apply unchanged.

A `wait_erased` puts its sector into the next batch, and then also waits for `wait_erased` on the target.

### Tests and cost

    cargo test -p ramvault-protocol --test volume      # RAMVAULT_VOLUME_SEEDS=1000000 for a longer sweep
    cargo run --release -p ramvault-protocol --example volume_cost

The tests run competing and crashing signers over model arrays with arbitrary delays, and check every result against the history that the arrays hold.

The example runs the state machine alone, for 2 million operations on 3 million sectors and 64 homes. Skewed means 90% of operations on 1% of the sectors. Counts are per operation.

| workload | lines | home reads | write-backs | entries sent to homes |
|---|---|---|---|---|
| update, skewed, 20,000/s | 65,536 | 0.11 | 0.08 | 0.005 |
| write, skewed, 20,000/s | 16,384 | 0 | 0.62 | 0.039 |
| write, skewed, 20,000/s | 4,096 | 0 | 0.90 | 0.056 |
| update, one sector, 50,000/s | 65,536 | 0 | 0 | 0 |
| read, uniform, 500,000/s | 65,536 | 0.98 | 0 | 0 |

The first row includes the 14 s in which the lines fill. After them, each write of a cold sector evicts one line, which is 0.10 per update.

## The transport

### Handshake

The handshake is `Noise_IX_25519_AESGCM_SHA256`, with the preamble as its prologue. The static keys are the boot keys, which
each enclave and each client generates at start. Its two split keys encrypt the sealed frames, with the counter as the nonce. It shows who holds which key, and admits nobody: channels do that.

1. The dialer sends `Hello` with its proof, and repeats it until it has an answer.
2. The listener sends `Welcome` with its own proof and the highest common version, and the same `Welcome` for each of up to 16 copies of the `Hello`.
3. The dialer checks that proof against an array's policy, and opens that array's channel. A client saves that round trip, because the listener has sent an `OPEN` for the preamble's array behind its `Welcome`.
4. The listener opens no channel until a sealed frame of the dialer opens, because a `Hello` can be replayed.

Sessions are forward secret. The host can see who talks to whom, and the size and time of each frame, but not which array a frame is for.

| node | proof | checked against the array's |
|---|---|---|
| enclave | a quote over (measurement, boot key) | platform key |
| | a release certificate over (measurement, release) | release key, and `min_release` of its latest record |
| client | a signature over its boot key | credential key |

The simulated platform's measurement is the SHA-256 of the executable, and its quote is an Ed25519 signature. A client is not
attested by members: it must be attested by whoever gives it the credential.

#### Evidence

An enclave's quote and certificate are its **evidence**.

| topic | behavior |
|---|---|
| size | A quote has up to 48 KiB. An enclave refuses a larger one from its host. |
| verification | A process verifies an enclave's evidence once, for all its threads, sessions and arrays, on up to 4 threads that exist only meanwhile. A session checks a client's signature once per volume. |
| expiry | Expired evidence starts no session, by the verifier's clock. Sessions stay, and still open channels, also of later volumes. |
| renewal | A host gives each shared enclave a new quote every hour, valid for 30 days. Keys and sessions stay. An enclave with one member has a quote without an expiry. |

#### Refusals

A refusal only explains a failure, and the dialer keeps trying. The host can forge one that ends a handshake.
The status lists the last one for each slot, and the log has each change.

| `Refusal` | usual cause |
|---|---|
| `WrongArray` | the credential belongs to another volume, or a new volume was created at the address |
| `NoMember` | the enclave does not have a member of this array yet, or any longer. Only clients report it |
| `WrongCredential` | the client did not prove the array's credential key |
| `InvalidQuote` | the enclave runs under another platform key |
| `ExpiredQuote` | the enclave's host has not run for 30 days, or a clock is wrong |
| `UnsignedBinary` | the release key did not sign the executable |
| `RetiredRelease` | the release is below `min_release` |
| `UnsupportedVersion` | the releases are too far apart |
| `MalformedFrame` | something other than ramvault connected |

#### Protocol version 5

Release 0.3.0 has one session per member, with the member's key as its static key and one record, without a header, in each frame.
An endpoint can still have such sessions if it is a client, or a member with evidence for its own key.

A dialer offers version 6 alone. If that is refused, it dials again and offers 5 and 6. A listener that has version 6 refuses this second `Hello`,
and the offer is part of the prologue. So a forged refusal cannot make two current nodes use version 5.

### Channels

A session has at most one channel per array, and either side opens it. Both check the peer's proof against that array's policy first.
`OPEN` and `ACCEPT` name the members' keys, for which the attested enclave vouches. The key of a shared enclave is no member's, and has no rights in any array.

Each side gives a channel an id that it never uses again, and a record counts only if both ids match. So a delayed frame reaches no later channel, and never counts for an earlier member.
`OPEN` and `CLOSE` are repeated until they are answered. A session ends with its last channel.

A removed endpoint or a raised `min_release` closes only its own channels. Their queued messages are wiped, and the `CLOSE` follows those that were sent. A frame that the socket has partly taken is completed.

#### Sending

A message is encoded into its session's next frame. A flush seals that frame and makes one `send` call per session, for all arrays.
The frame goes out earlier once it has 64 KiB, or with a reply that has 16 KiB of shards, which are encrypted from where they are.

While the socket is full, records wait as plaintext in a queue per channel. Control records go first, and the channels then get equal bytes, by deficit round robin.
A member wipes its queues when its segment ends, so that a fenced signer or a replaced member that does not read keeps no shard in them.
Within a segment, a queued reply with shards holds `stable` back at the version at which it was made. Once the same reply has delayed a later write for 3 s, or 500 ms while spare memory is over three quarters full, the member wipes its queues.
The kernel holds at most 256 KiB unsent for a session with several channels.

Two enclaves that share several channels also keep a **bulk** session, for the replies of refill, repair and scrub. So a seal does not wait behind them.
Without it, those replies take the main session. Commits and reads never share a session with them.

A wakeup makes one `recv` call, of at most 128 KiB, for each session with input. Frames are decrypted where they were read, and the buffer is wiped after each read.
An enclave alternates between all its clients and main sessions, clients first, and one read from a bulk session or from a peer without one.
A part of a frame from the owner counts as its activity, so a slow link does not make its writes orphans.

### Connections

A client dials every slot, a member every other slot, and a candidate also its incumbent. A **dial** opens a channel to whichever member of the array is at an address.

A session belongs to a key, not to an address. Dials of one address within 200 ms share a handshake, and a later one makes its own, because another enclave may listen there by then.
A handshake that finds the key of an existing session ends there, and its dials use that session. If two enclaves dial each other at once, the one with the higher key closes the session that it dialed.
An enclave with several lanes says so in its handshake, and peers keep a session with each. Every lane completes a handshake, so such an enclave answers another volume's client with `NoMember`, not `WrongArray`.

A member sends address hints on each channel that it accepts, and on request: the slot, key and advertised address of itself and of each member that it has a channel to. It also sends them to its
clients whenever a member connects. A hint with a new key ends the backoff of a slot that has no channel. So a client needs only one correct address per array.
While a node has messages for a slot without a hint, it asks one member per second. It also asks a member that is in the slot instead of the expected one, so that a channel whose `CLOSE` was lost ends.

| timer | value |
|---|---|
| interval between copies of a `Hello`, `OPEN`, `CLOSE` or `PING` | 25 ms, doubling to 400 ms |
| from a connection to its first channel | 3 s |
| first `PING` of a session | 2 s after a message that neither answers a frame nor is answered, or after 20 s of silence |
| a `PONG` that answers no `PING`, because those wait behind a backlog | every 500 ms without an outgoing message, while reads end inside a frame and have brought 1 KiB |
| a session is replaced after | 11 unanswered `PING`s, about 3 s |
| between enclaves, if one has answered a `Hello` or a `PING` late in the last 15 to 30 s | copies start at that delay, and both timeouts are at least four times it, up to 20 s |
| redial backoff, client | 8 ms, doubling to 2 s; to 250 ms while it has messages for the slot |
| redial backoff, member | 8 ms, doubling to 8 s; to 1 s while it has messages for the slot |
| redial backoff after a refused connection or `NoMember` | from 512 ms, within the same limits |
| redial of a bulk session | 5 s after the previous dial |
| dial of an address that only accepted channels advertise, as a successor's does | after 2 s of messages for a key without a channel |
| send buffers are freed | 1 s after the last message |

| limit | value | beyond it |
|---|---|---|
| frame body | 256 KiB + 64; 49 KiB in a handshake | `MalformedFrame`, and the connection closes |
| send queue of a channel | 4 MiB; 256 KiB while its session's queues hold 16 MiB | whole messages are dropped and counted |
| accepted connections without a channel | 32 | the oldest of the key with the most closes, once its `Hello` is checked. Those without a valid proof count as one key |
| answered copies of a `Hello`, per connection | 16 | they count as junk |
| connections of a transport | 256, and 32 for each further member | new ones close |
| bytes under one key | 2^48 | a new handshake |

The counters of sessions, such as bytes, system calls and tampered frames, appear in the status of a transport's first member, so that a sum counts them once.

#### Dial tests

A member whose successor is ready at another address sends its connected owner that enclave's slot, key and address, every 500 ms.
The signer dials it with an `OPEN` that creates no channel. If the key matches, it reports that, and the member may hand over for 5 s.
Until then `status` says that the signer cannot reach the successor. After 5 s without a success, that also holds while no signer is connected.

### Measurements

Three alternating runs on an idle 32-vCPU AMD EPYC virtual machine, over loopback TCP. They compare whole releases, not only their transports.

```sh
ramvault up --arrays 64 --sectors 1000000  # --members-per-enclave 1 for dedicated enclaves
ramvault bench --seconds 0
ramvault bench --rate 20000 --seconds 8 --verify --json
ramvault bench --rate 0 --seconds 3 --json
```

| measure | release 0.3.0 | 845 dedicated enclaves | 26 shared enclaves |
|---|---|---|---|
| p99 at 20,000 updates/s | 10.9 to 12.4 ms | 5.2 to 6.5 ms | 4.6 to 5.2 ms |
| the enclaves' cores at that rate | 5.0 to 5.1 | 4.8 to 5.3 | 3.8 to 4.0 |
| peak updates/s | 164,000 to 188,000 | 153,000 to 169,000 | 197,000 to 206,000 |
| attach to first commit, median of 5 | 203 to 218 ms | 199 to 212 ms | 180 to 218 ms |

The rest is of release 0.1.0, on a 32-vCPU AMD EPYC virtual machine, over loopback TCP, while other work kept about half of the cores busy.

```sh
cargo run --release -p ramvault-channel --features testing --example measure_channel
cargo build --release --bin ramvault-enclave --example measure_enclaves
target/release/examples/measure_enclaves target/release/ramvault-enclave
```

| measure | result |
|---|---|
| CPU time of a handshake, each side | 0.20 to 0.23 ms |
| sealing or opening a frame of 900 bytes; of 64 KiB | 0.4 us; 8 to 11 us |
| one client thread connects to 845 enclaves | 320 to 400 ms |
| from starting a killed enclave again to the client's session with it | 11 to 20 ms |
| 845 idle, empty enclaves with a connected client | 0.06 cores |
| the same with 3 dead slots in each array | 0.08 cores |
| resident memory of an empty enclave | 0.4 MB, and 4.8 MB of shared code |
| private memory beyond the table, from `/proc/PID/smaps`, 8 s after `bench --op write --rate 0` | 1 to 2 MB |
| median round trip from one thread to all 13 members: sleeping; polling | 470 to 500 us; 170 to 200 us |

## The enclave

### Threads

| thread | count | job |
|---|---|---|
| control | 1 | Serves the host, verifies assignments and accepts connections |
| lane | 1 to 16 | Runs its members and their sockets. An array's lane follows from its id, and lanes share no state |
| wipe | 1 per stopped member | Zeroes the table and returns it in steps of 2 MiB, then frees the heap objects |
| trim | 1, briefly | Returns free heap pages to the kernel, 512 KiB at a time |
| populate | 1 to 3, briefly | Has the kernel back a table: at a join, at a candidate's first range, and at a cache member's first client message |

Each iteration of a lane does the following, and touches only the members that have an input or a due timer.

1. It handles its clients' messages, and sends the answers.
2. It handles a bounded amount of its peers' messages.
3. It runs due timers, such as the scrub's, oldest first, and starts none after 50 us.
4. It takes one request or connection from the control thread.
5. It wipes 64 KiB of its stack.

A member that shares its lane takes 256 messages per iteration, and loses the rest. So a client waits for at most one step of a refill or scrub, and not for a wipe, a heap trim or a table's population. [journal/shared-enclaves.md](shared-enclaves.md) has the alternatives.

### Requests

A request is one line of JSON, of at most 128 KiB, and gets one response. A refused request changes nothing.

| request | effect |
|---|---|
| `Supervise` | gives the host's failure domain, and names an abstract Unix socket, at which the enclave serves up to 8 control connections of its own user. A descriptor sent with it becomes standard error |
| `SetLaneCount` | sets the number of lanes, a power of two, before the first assignment. The default is 2 after an `Attest`, with at least 4 CPUs, if the first member is of a home with at least 32,768 sectors, and otherwise 1 |
| `Listen`, `CloseListener` | binds an address, also one that a killed enclave has just left, or closes it. There are one or two listeners, and each reaches every member |
| `Advertise` | makes all members advertise another address |
| `Attest` | gives or renews the evidence of the enclave's key |
| `ListMembers` | returns the enclave's key, its listeners, its members and those that ended |
| `WatchMembers` | does the same, and from then on adds a `MemberEnded` line for each end |
| `CreateMember` | returns a new member's key |
| `ForMember` | carries one of the requests below |
| `EndMember` | stops a member in any role |
| `Exit` | ends an enclave without an assigned member |
| `Abort` | ends the enclave, but only if it is queued behind an unanswered `GetStatus` or `ListMembers`. A member that no record lists sends nothing while a request is unanswered |

| request for a member | effect |
|---|---|
| `Assign` | gives the genesis, slot, addresses and settings, and whether to prefill, once in the member's life. Evidence for the member's key is needed only for peers of protocol version 5 |
| `SetAddress` | tells it where a slot has moved |
| `GetStatus` | returns its status, the transport's counters and refusals, whether the owner is connected, and the memory lock |
| `SurveyPeers` | asks the given members for their role, so that `status` can show them while their host is silent |
| `LimitRefill` | limits a joiner's open ranges for 3 s, to its share of the repair budget |
| `RaiseMinRelease` | proposes a higher `min_release`, if the release key signed the order |
| `SetDeadMembers` | lists the members of its slot that have exited. It joins in place of those, and prefills for any other |
| `Recover` | permits a majority seal without the members that the order names |
| `Leave` | asks the member for 3 s to leave, with a margin and the slots that leave with it |
| `HandOver` | like `Leave`, but the member waits for a successor |

`GetBootKey` creates the **boot member**, and a member's request without `ForMember` goes to that one. Enclaves of release 0.3.0 know only this form.

#### Exit

| the enclave exits | unless |
|---|---|
| after `Exit` or `Abort` | they are refused or ignored, as above |
| when its boot member has ended. It closes its listeners before the wipe | another member is assigned |
| when any control connection closes | it has a socket for adoption |
| when it has no control connection | a member is assigned |

### Memory and sockets

| topic | behavior |
|---|---|
| listener | It accepts a TCP connection only at its first data, or after 1 s. Hosts test each other's enclave ports with a connect and a reset, which so wake no enclave. With several lanes, up to 32 connections wait 3 s for the preamble that names their array. |
| table | One anonymous mapping per member, with transparent huge pages, backed as it is written. `Assign` refuses a table that takes the enclave's total above 32 GiB, or exceeds `table_budget_bytes`, the available memory or the cgroup limit, and names both sizes. It does not know what other tables will still touch. |
| heap | Rust allocations are zeroed when freed. Free pages go back to the kernel 3 s after a burst, on Linux 5.18 or later. |
| core dumps | The process is not dumpable, so reading its memory or tracing it needs `CAP_SYS_PTRACE`. |
| swap | All memory is locked if the process has `CAP_IPC_LOCK`, or `RLIMIT_MEMLOCK` covers all tables, their spares and 256 MiB. Otherwise it runs unlocked, from the `Assign` that exceeds the limit on, and says so in its status and log. |
| polling | With a member's `polling_time` (at most 1 s, default 0), its lane polls that long after a client message that came within `polling_time` of the previous one. A lane with one member also polls above 500 MB/s of traffic. It yields between polls, and sleeps for 20 ms after a yield that took over 1 ms. |

## The host

### Enclaves and members

Members with the same address in the layout share an enclave, and a member's `pid` in `status` is its enclave's. Its `resident_bytes` is an equal part of the enclave's.

| | shared enclave | dedicated enclave |
|---|---|---|
| Used for | a volume whose arrays share enclaves | `--members-per-enclave 1`, release 0.3.0, and an enclave that `create` starts with one member |
| When a member ends | The enclave wipes it, and the next one starts there with a new key | The enclave exits |
| The enclave exits | when it has no member, and no slot needs it | with its member |
| Its successor listens | at the spare address | nowhere, until it takes the slot's port |
| `down` | wipes its members. While it is silent, `down` erases nothing on its host, even with `--force`: resume or kill it | kills it |

A member counts as exited only if its enclave has exited, or has reported it as wiped. The next host learns of the last 128 wipes in each enclave.

The host renews an enclave's evidence every hour, when it adopts the enclave, and when its clock steps by an hour or more. That of a shared enclave expires after 30 days without a host.

### Leaving

When the layout moves a slot or changes its build, or the host drains, the host asks the member to leave once a second. What it asks depends on the member, so that an old or wrong layout costs no shard:

| member | it ends |
|---|---|
| No voter | at once, unless it has become a voter when the request arrives |
| A voter on a drained host, or one whose occupancy `move` or `upgrade` has named in the layout | when its array has the margin, and its successor, if it gets one, has filled |
| Any other voter | only when a filled successor takes its slot |
| A voter of an array that the layout does not list | never |

A later layout that needs the member again ends the requests. The host asks for a replacement only once it has verified the successor's build, and starts no member while it is drained. A restarted daemon lets no voter leave for its layout until half of up to 32 other hosts have confirmed that layout, because its state file may be from a backup.

Meanwhile the slot's `pending_leave` in `status --json` has the `cause` (`moved`, `replaced` or `drain`), the `margin` and the `obstacle`, such as `the array would keep 11 voters, and needs 12`.

### Replacing a member

`upgrade` and `move` fill the successor first. The incumbent's host asks for a handover instead of a leave, and the slot has a voter throughout. It can count as down for up to 1 s, until the successor has its port and its sessions.
`status` shows the incumbent until the swap, and its `pending_leave.successor` has the successor's `pid`, `refill_progress` and `crash_loop_cause`.

| topic | behavior |
|---|---|
| Ports | On the incumbent's host, a dedicated successor dials its peers, and takes over the slot's port at the swap. A shared one uses the spare address. The slot's address does not change. |
| Memory | A successor on the same host starts if all second tables, with their spares, fit in what the host's memory leaves beyond the members' full tables and spares. It waits while other successors have that memory. If a standby or a moved slot needs it, the successors leave first. |
| A machine that cannot hold a second table | The member leaves first, and its slot is down for a refill. The log, `stop_first_cause` in `status --json` and `upgrade` say so. |
| Also stopped first | A member that still refills, and one that moves while its peers cannot reach it. |
| The member is paused before its `upgrade` | Its successor starts once it answers, or counts as hung. |
| The successor dies | It is started again, with the backoff of any enclave. The incumbent keeps voting. |
| The successor hangs | It is killed and started again, once it has been silent for two grace periods and 10 s. That needs the incumbent and most members to answer their hosts, and to be unsealed. If both hang, a third dedicated enclave starts. |
| The incumbent dies or is paused | The successor decodes the rest, and replaces it without a margin. It gets the port when the incumbent has exited, or was killed. |
| The host restarts | It adopts both enclaves. The incumbent needs the request to hand over. |

### Replacing a shared enclave

Each host has one spare address, which must be as reachable as its other ports. An `upgrade`, a hung enclave or the conversion of a dedicated one uses it:

1. The successor starts at the spare address. Its members fill and swap one by one, and signers learn their address from the other members.
2. The old enclave exits when it is empty.
3. The successor listens at the slot's address, advertises that, and frees the spare one.

A host replaces one enclave at a time, first one that has a slot without a member. The others' `obstacle` says that they wait. It runs at most one enclave more than the layout's `enclave_limit`, which makes 4 by default. A shared one whose slots have moved away counts until it exits, and a dedicated one does not.

| meanwhile | effect |
|---|---|
| The host restarts | It adopts both enclaves, and continues. |
| The old enclave dies | The successor takes the slot's address, and refills the members that had not swapped. |
| The successor dies | It starts again at the spare address, and refills the members that had swapped. The others keep voting. |
| The successor hangs | The old enclave replaces the members that had swapped. The successor is then killed, and starts again. |
| A hung enclave resumes | It takes back the members that had swapped, and the successor exits. |
| Both hang | No third one starts. The slots heal on standbys, or once an operator kills the successor. |
| The layout names a third build | One of the two enclaves takes all members first, and the other exits. |
| An array cannot swap, as a lost one | Both enclaves stay, and the host replaces no other enclave. |

### Replaced members

A replaced member ends when it learns the record, for which it asks on every new session. Its host ends one that cannot learn it:

- It has not answered for two grace periods and 10 s, and a successor that replaced it on the same host votes.
- It has not answered for as long, it is asked to leave, has a successor beside it or shares its enclave, and a host reports a voter of the slot that joined later. If the hung one's occupancy is unknown, that voter and most members must be unsealed in one segment.
- Its release is below a `min_release` that more than half of its array's slots report.

The first two rules also end a hung candidate. It could still join, so the host first queues a request that makes it exit if it resumes, and kills it only if it is still silent.

A shared enclave that answers wipes such a member. A silent one is killed only when **every** member in it meets a rule, or was never assigned.

An adopted enclave that could not publish all its members may hold a voter that the host does not know, and is never killed before it answers.
Such a process keeps its port, so its slots stay on a standby or at the spare address until it resumes or an operator kills it.
In an array with standbys, free or not, no successor starts beside it.

### Restarts

An enclave that exits is replaced by one process at the same address, with a blank member for each of its slots. The host starts one joiner at a time, array by array: the cache array, and then the homes that have lost most on this host.
While eight arrays have a joiner here, it starts one further home per 10 ms (with dedicated enclaves, four and 100 ms), so that the handshakes and seals of a mass restart do not delay commits.

| fault | effect |
|---|---|
| More than 3 failed starts in a row | Further starts wait 50 ms to 5 s, and `status` shows the cause. A failed enclave delays all its slots, and a refused or panicked member only its own. |
| More than 8 members in a row end before they vote, or within 2 s, as under the OOM killer | `status` shows the cause, and the slot counts as down for healing. |
| A new enclave reports no key for two grace periods and 10 s | It is killed and started again. |
| A call on the file system blocks for 10 s | The same, for each slot without a member. |
| The host did not see the member exit, as after a reboot | The new member fills first, and then replaces the old one. |
| A write of a state file blocks for 10 s | It fails, as on a full disk. |
| The disk is full, or the log's reader has stopped or exited | Log lines are dropped once 8,192 wait or a write fails. Restarts continue. |
| The log was moved or deleted | The next line creates it again. |
| A build was deleted or damaged | The host restores it from its open file, the installed binary or another host. `status` shows the cause after 10 s. |
| A limit on tasks or descriptors is reached | Starts are retried until it is lifted. |
| A thread of the host panics | The panic is logged, and the thread's work resumes after 100 ms. |

### The repair budget

All joiners and candidates of a host share one budget of 24 open ranges, each of 128 sectors. A refill so runs as fast as the free CPU time and bandwidth allow, and at most about 16 MB of its traffic is ever ahead of a commit.
The budget is the same after a crash, on a replacement machine and during an upgrade.

| topic | behavior |
|---|---|
| Order | Four arrays refill at a time, or two in dedicated enclaves: those that can lose the fewest members, and among equals the cache array first. An array that becomes more urgent takes over within about a second. |
| One array | A home that refills alone and can still lose 2 members gets 96 ranges, because no quorum needs the slowest machine. |
| Several hosts | A host that refills only some of the arrays under repair, as the standbys of a dead machine do, uses that fraction of the budget for its homes, and starts them at that fraction of the rate. It learns the fraction once a second, and only if the volume has standbys. |
| A waiting joiner | It is in the record and takes live writes. `status` shows it as refilling, usually at 0%. It stores the ranges that another joiner of its array requests. |
| A stalled refill | A joiner that has received no range for 1 s continues, and the next one starts beside it. That time doubles for each further joiner that has enough sources, up to 16 s. |
| The host stops | After 3 s, each joiner refills at its own pace. |
| Outside the budget | A volume created with `--refill-seconds`. |

### Slow members

While a signer is connected, one member of each enclave times a probe to each peer, at most once a second and for 8 enclaves of a host per second.
A member's `round_trip_us` in `status --json` is the median of its peers' times for its enclave. `is_slow` is set above 10 ms and four times its array's first quartile.
`status` then names the host and the slots, `ramvault_member_slow` is 1, and `RamvaultMembersSlow` fires after 5 minutes. The array's state stays `healthy`, because a slow member still holds its shards.

It takes three probes, which begin up to a grace period after the attach. It misses a majority of slow members, and a path that is slow only for the signer.

### Memory

The host sets its `oom_score_adj` to -999, which needs `CAP_SYS_RESOURCE` or the systemd unit, and starts enclaves with 0. Otherwise they get the host's value plus 1.

While swap is on, a deployment's host needs an unlimited `RLIMIT_MEMLOCK` or `CAP_IPC_LOCK`. Without either it refuses to start, and if swap is turned on later, it starts no enclave.
A local cluster only warns.

### Listening ports

| port | connections | beyond them | time | input |
|---|---|---|---|---|
| Metrics | 16 | the oldest closes | 10 s | 16 KiB |
| Control | 64 | the oldest unauthenticated one of the address with the most closes, or else the new one. Those with the 32 newest tickets stay | 5 s to authenticate | see control requests |
| Enclave | 256, and 32 without a session | new ones close; the oldest without a session of the key with the most closes | 3 s to authenticate | see connections |

## Healing

### Standbys

A **standby** is an address that the layout reserves for one placement group on one host. Any one slot of that group can occupy it, and no process runs there until then.
Placement counts it as one more member, so every combination of occupied standbys is within the limit of 3 per domain, and within each host's memory, ports and enclaves.

`create` and `move` give each group up to 6 free standbys, from the room that the members leave. Every group gets its first before any gets a second, and hosts with no member of the group come first.

| hosts | free standbys per array | heals |
|---|---|---|
| 13 or more domains, with memory for 19 members per array | 6 | any 3 hosts at once |
| One more machine than the members need, or that much memory spread over the hosts | 1 or more | any one host, if it has one member per array |
| 7 hosts | 6 | any one host, and usually a second one later |
| 6 hosts | 5 | any one host |
| 5 hosts | 2, because 5 domains hold only 15 | 1 or 2 of a host's 2 or 3 slots per array |

`create`, `move` and `status` print a warning that counts the slots without a standby, and names their hosts. To add room, add a host, and run:

```sh
ramvault assign-standbys                      # also after a host has got more memory or ports
ramvault assign-standbys --grace-seconds 300  # 1 to 86,400; create takes it too
ramvault assign-standbys --standbys 0         # turns healing off; 6 turns it on
```

The command starts and stops no member. It uploads the builds to the hosts that have lost them. It refuses while a host or an enclave is of a release without standbys.

#### Domain-local standbys

In three or four zones, the members fill the domains. A group then gets **domain-local** standbys, which serve only the slots of their own domain, and so count toward no domain's limit.
A slot takes such a standby before any other. By default a group gets more than 6, if that is needed to cover each of its hosts.

| hosts in each of three zones | placement groups | heals |
|---|---|---|
| 1 or 2 | 1 | not every host: its zone has too few free enclaves |
| 3 or 4 | 1 | any one host in each zone |
| 5 or more | the cache array has its own | any one host in each zone |

### When a host dies

A slot is down while no host that reports to the controller has a working enclave for it.

1. After the grace period, a peer probes the slot's member. If that answers, only its daemon is down, and nothing happens.
2. The first free standby starts an enclave, up to 2 s after the grace period has ended. Several slots get different standbys, and fill at once within each host's repair budget.
3. The enclave decodes the slot's shards while it is no member. If the old member answers meanwhile, the enclave exits, and nothing has changed.
4. While the old member is still silent, one seal replaces it, and the new member votes from that seal on. So a partition that outlasts the grace period costs no redundancy either.

Signers learn the new address from the other members. `wait_erased` finishes again after step 4.

| case | what happens |
|---|---|
| The host is drained | Its slots wait for as long as it answers, and for 20 grace periods once it is silent. |
| A slot's enclave cannot start, or reaches too few members | It counts as down, although its host answers. |
| A fill makes no progress for a grace period, or keeps starting over | It counts as down, and continues beside the next standby. A wait for the repair budget does not count. A slot gets at most two standbys that way. |
| A member is paused, or reaches too few peers to catch up, and its host answers | It counts as down once it has missed a write and most voters report that. |
| An enclave has not answered its host for two grace periods and 10 s | It counts as down. The host starts a successor beside it, if it has the memory. That needs no standby, unless the host may not kill the enclave. |
| The slot's own host returns while a standby fills | Both continue, and the first to finish gets the slot. |
| A layout drops an occupied standby | Its member keeps voting until the slot's own host has a successor. `status` lists it, and commands count it. After a crash it is not restarted there, unless a `move` has given that host the slot. |
| A standby's host has missed a layout | It starts no enclave until it has fetched that, within 5 s. |
| A standby's failure domain is full | The voters refuse its enclave. It counts as down, so the next standby starts after a grace period. |
| A member on a standby crashes, or its daemon restarts | As for any member: it is restarted at once, or adopted. |
| A standby's machine reboots | It resumes the slot from `hosts/NAME/standbys.json`, unless another standby has taken it. |
| A standby's machine dies | The slot takes the next free standby after another grace period. |
| A standby's host does not start the enclave | After 6 s, the next free standby is asked. |
| Fewer than 10 voters remain | Nothing can be decoded. See fourth loss. |

### Measurements

With 250 daemons on one machine and 65 arrays, an idle daemon used 0.004 cores, and a controller 0.03. In three zones, a dead machine had healed after 33 s, and a rebooted zone after 8 s, under load and with no error. Each is one run of a development build.

One run of an earlier release, without controllers, on 13 storage VMs with 4 cores and a signer VM with 8, with default settings. Three storage machines were cut off from second 15 to second 90.

```sh
ramvault create --arrays 64 --sectors 3000000
ramvault bench --seconds 0
ramvault bench --seconds 130 --verify --json    # 20,000 updates/s
```

No update failed, and all 3,000,000 sectors were verified. Bare messages had a p99 of 4 ms before the run and 14 ms after it. The times are from the hosts' logs.

| phase | duration | p99 of each second |
|---|---|---|
| Healthy | | 9 to 14 ms |
| The grace period | 30 s | 18 to 47 ms, with 6 seconds of 73 to 161 ms |
| 195 standbys fill | 16.6 s; the cache array 3.1 s | 12 to 187 ms, median 99 ms |
| The slots run on standbys | | 11 to 17 ms |
| The slots return | 22.5 s | 12 to 27 ms, with 2 seconds of 41 and 77 ms |

### Adoption

Enclaves outlive their host. After a crash, a kill or an upgrade, the next `ramvault host` with the same directory and name adopts them, paused ones included, and no shard is lost.
Meanwhile they keep serving, but one that exits is not restarted, and that machine's metrics are down.

| topic | behavior |
|---|---|
| Finding enclaves | Each listens on an abstract Unix socket, which `ss -xlp src '@ramvault/*'` lists. No file is involved, so the state, lock, logs and builds may be gone. |
| What must stay the same | The directory's path, the host's name, the user, and the network and PID namespaces. The directory may move once behind a symbolic link at its old path. `restart-host` refuses after any other change of the path. A host that misses its enclaves reports that their ports are taken, and harms none. |
| Finding members | Each has a socket `@ramvault-array/*` that names its array and slot, so the host knows it without a layout, and in a paused enclave. |
| A second host | It exits with `host NAME is already running`. |
| Signals | The host and its enclaves ignore SIGHUP. Each enclave has its own session, so Ctrl-C ends only the host. The host signals enclaves through pidfds, which need Linux 5.4. |
| Ending enclaves | `ramvault down`, a `move`, a drain or a reboot. Stopping the host does not. |
| Enclaves that exit with their host | Those of `up --hostile`, `demo` and `chaos`, and any that has no array yet. |

### Controllers

Five of the hosts with slots, spread evenly over the failure domains, also act as controllers. Each host keeps a connection to all five, sends what it runs once a second, and gets its orders in reply.
It follows the controller that hears the most hosts, so the death of one delays nothing. A report or an order counts for 3 s.

| a controller can | it cannot |
|---|---|
| Start a candidate at a standby of the host's own layout | End a voter. The array replaces only a silent one, and kills need proofs from other hosts |
| End a candidate on a standby | Exceed a domain's limit, which the array enforces |
| Ask a member on a standby to hand over to a filled successor | Give orders for another generation of the layout than the host's |

A controller stores nothing, and starts no standby for an array of which it hears at most half of the slots. Without a controller, a host still restarts its enclaves, and keeps the slots that it has.
The slot of a placement group takes one standby in all its arrays. Each array fills, and later returns, at its own pace.

### Return to normal

`status` names each host whose slots occupy standbys. It succeeds meanwhile, because the arrays are healthy, and `RamvaultHostDown` keeps firing.

| the machine | do |
|---|---|
| Returns: after a partition, a reboot or a reinstallation | Nothing, unless it has lost its key. Its replaced members exit. Its new enclaves copy from the standbys as non-members, and the standbys hand over 2 s after they have filled and their ports answer. A slot waits until a connected signer has reached the new enclave. |
| Is gone for good | `ramvault move --from a1 --dead` writes the slots into the layout where they run, without a refill, and assigns new standbys. Then remove it from `hosts.toml`. |
| Has a replacement under another name | `ramvault move --from a1 --dead --to a2`. The standbys hand over to `a2`. |

`upgrade`, `restart-host` and `move` work while slots occupy standbys, and compute their margins from where the members run.
`move --from` a standby's host leaves that host without standbys. It also moves those slots that cannot return, because their own host is silent, drained, behind a firewall or unable to start them. If the standby's host is silent and may run such a slot, `move` needs `--dead`, and succeeds only once a host reports the slot's member, as after a `move --dead` of the slot's own host. `down` erases them too, and as always fails until every host of `hosts.toml`, which must list those of the layout, has answered.

### Replacements that cannot finish

No host can prove that a silent member is dead, so its shards count as possibly available. With 3 such members and one corrupt cell, a sector can be neither decoded nor given up.
The new enclaves then stay blank in `status`. If the cell belongs to an unfinished write, the array also refuses every attach.

If those members may only be cut off, restore the network, which loses nothing. If their machines have rebooted or are gone, give them up. For a machine that is gone, first run `move --dead`, which waits or times out. The slots then refill, and only that sector is lost:

```sh
ramvault declare-dead --array 0 --slots 0,5,10
```

The command refuses while any answering host runs an enclave for the slot that has not said that it is blank, even a paused one. It also refuses a member that has a session with any enclave, a slot without a new enclave, and an array with fewer than 10 voters, which needs `recover` unless the named members make it `lost`.
