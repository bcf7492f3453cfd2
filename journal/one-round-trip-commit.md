# Commit in one round trip

**Problem.** The signer releases a signature after the commit, so the commit's round trips are the product's latency. A write must also be all or nothing if the writer dies in the middle.

| option | round trips before the acknowledgment | who resolves a crash |
|---|---|---|
| Prepare, then commit, both acknowledged | 2 | members, by asking whether any has the commit |
| A leader enclave that orders writes (Raft) | 2: signer to leader, leader to members | the next leader |
| The signer is the leader; 8 stored copies are the commit | 1 | the seal |

The third was chosen. The commit notice only tells members to erase the old shard, and rides on the next message. The price is the seal: it cannot know whether a write with 5 to 8 visible holders was acknowledged, so it must roll that write forward, which spares make possible.

## Departures from the first specification

- **`start` is the sixth lowest `last`, not the fifth highest.** They are equal with 10 promises. With 13, the fifth highest rolls forward a write that only 5 members hold; one bad tag among them then turns an unacknowledged write into an unreadable sector.
  The sixth lowest is the smallest safe value. After a failed leveling the proposer waits for every promise, for that reason.
- **Reads use `commit` as their position, and only the table.** The specification used the last assigned number, which needs a per-sector index of provisional entries and a queue of waiting reads at each member.
  A write that has not committed is concurrent with the read, so the committed value is a correct answer. A member that is behind now just does not answer, and the writer retries.
- **An overtaken read still waits for 10 answers.** Returning at the commit is unsafe for a write that was sent before the read began: its acknowledgments may have been held while a successor overwrote the sector. Waiting for the quorum removes that case distinction.
- **A signer proves the credential, not a measurement.** It can only get the credential by attesting to the credential's owner, so a second attestation to each of 845 members would add a platform key to every signer and no protection.
- **"Repair" in the seal is called leveling**, because repair already means rebuilding a damaged cell.
