# `down` erased the write of a signer that had just attached

**Found by** a model tester, on real processes.

**How it showed.** A signer attached and wrote just after `down` had started without `--force`. The write was acknowledged and erased, and `down` exited with 0: in 3 of 100 rounds with normal disks, and in 3 of 3 if deleting a file took 1 s.

**Cause.** Each host checked for a signer, deleted two files, and only then stopped its members.

**Fix.** `down` first wipes only the cache array, whose members each check for a new signer and end in one step of their lane. A signer that attaches has a quorum of them, and those stay, so `down` fails with the homes intact. Once they are gone, nobody can attach.
Stopping the enclaves before the disk access would only have narrowed the gap. It would also let a host without a cache member erase its homes under a signer that the others have seen.

**Limits.** An enclave of 0.4.0 lacks the request, so a status and a wipe follow each other there. A daemon of 0.3.0 keeps the old order, and so does a local cluster whose daemon is dead.

**Cost.** One more round of requests. If a signer wins the race, the cache members that it had not reached refill after 10 s.

**Tests.** `up_and_down/new_signers.rs`. `a_member_of_release_4_is_not_wiped_under_a_signer_that_attaches_after_its_last_status` shows what remains, and is expected to fail.
