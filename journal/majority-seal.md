# The majority seal

## Problem

Four dead members of the cache array made a whole volume unreadable for good. Its (13, 7) code decodes after six losses, but every seal needed 10 promises, so no joiner could be listed.
A home with four losses refused every write as well, although the survivors knew each sector's newest version.

The read quorum of 10 did two jobs: it intersected every other quorum, and it decoded everything that it rolled forward. Only the first is needed for freshness, and a majority does it.
Every write quorum is a majority (`quorums_intersect`), so Paxos stays safe when ballots of both sizes compete in one segment.

## Evidence before the code

A model without batches, spares or corruption was searched exhaustively at 5 slots (50 million states), and randomly at the real geometries. It caught 11 planted errors, among them:

| planted error | consequence in the design |
|---|---|
| Roll an undecodable write back to the decodable prefix | It may have committed, and the old value would return. `start` is chosen as before, and the sector refuses. |
| Prove a record current with 4 unsealed voters | Six hidden members stay unsealed. Such proofs need `n - majority + 1`. |
| Adopt only records that replace members | An accepted record may be decided. It is adopted with its dead members, and a second seal follows. |
| Keep only coded labels | One ambiguous entry loses the name of its sector. Every member gets each header. |

## Decisions

| question | options | choice |
|---|---|---|
| Who signs a recover order? | The credential or the release key, which an enclave can verify. The control key, which only a host can. | The control key. Operators delete the credential, and the release key is offline. The genesis cannot gain a key, and a host that forges an order gains nothing over killing the members. |
| Must each dead slot have a joiner? | The prototype required it, so `recover` would have had to declare deaths and start enclaves on other hosts first. | No. A slot without one becomes vacant, and waiting candidates join a vacant slot by themselves. Four crashes and one dead machine without a standby recover at 12 members. |
| How does a new array get format 6? | A genesis field, which changes the array id for a signer of 0.3.0. A seal at startup. A rule that every seal applies. | The rule: all members have the proposer's release, and that is `min_release`. It covers new arrays and upgrades without session versions in the state machine. It relies on `upgrade` refusing a second binary for one release number. |
| How does a member know a signer of version 5? | The session's version as an input. The record's own format, which version 5 decodes as 5. | The format. Signers therefore relay no record of an array that is still in format 5, and the member asks a peer instead. |
| Who supplies shards to the forced level? | The prototype counted 7 replies. | `MajorityLevel` names the promisers. Seven replies of nine can miss two of a write's seven holders. |
| What stays of the proofs of a loss? | All, or none. | The refill check stays: without it, three refills and four crashes would be `unavailable` for ever. Its bound on the ranges that silent members can deliver is deleted, because no recovery starts while a member is silent. So is the hosts' guess that a member is missing. |

## Errors in the prototype

Each was found by reading the code. A mutation restores each of the first three, and a schedule catches it.

1. It forced the level through the end of the longest catch-up reply. A reply with spares reaches the size limit first, so decodable writes were stored without shards. The proof now ends with the shortest reply.
2. Joiners report as if they held everything, so `stable` passed the log at once, and the survivors erased their spares before the refill had used them. If three members have been dead for an hour, those spares decode every write of that hour. `applied` now waits for 10 voters.
3. With vacant slots, "every member holds it" committed a write on 7 members. Nothing commits until 10 vote. That check was first in the writer, and the simulator showed that a signer of version 5 lacks it, so members now withhold the acknowledgment.
4. The level ends with 7 of up to 9 voters. A voter that missed it needed 10 catch-up answers to pass an undecodable write, and the joiners' refill needed that voter's answer. Joiners now decline catch-up, and the answers of all members suffice.
5. A pending leave made the probe wait for its margin, and that wait ended only with a read quorum. Four crashes during an upgrade would have blocked the seal.

## Wrong guesses

- That the promises of the probe's voters suffice. The simulator [lost a sector](bugs/majority-seal-forced-an-orphan.md) with one slot down.
- That a member must discard catch-up replies from before the promises. Storing a write without shards takes no shard from any holder, so repair restores it if it decodes later (`members_that_return_before_the_accept_restore_a_forced_write`). Only the removal of members is irreversible.
- That an order's dead member, if it answers only the `Prepare`, must end the ballot. It is simply kept.

## Measurements

One run each, with the test profile's binaries on a shared 32-core machine. The local volume had one home of 47,000 sectors, and was idle after 100,000 uniform updates.

| fault | time until |
|---|---|
| `SIGKILL` of 4, 5 and 6 cache members | a new signer has attached and read: 0.20, 0.40 and 0.21 s. All 47,000 sectors then verified. |
| `SIGKILL` of 6 home members, then `recover` | a write has committed: 1.7 s after the command's start. With 46,999 lost sectors, the idle members used 0.01 cores. |

## Limits

- A home's seal waits for every member that is not removable. The cache array's [can keep a slow one](bugs/slow-member-delayed-a-majority-seal.md).
