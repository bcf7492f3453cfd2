# A writer waits for a lost record and never asks for it

**Found by** the simulator, with seed 2000346054 on f30f6d6. It was not tried on real processes.

**How it shows.** Writes neither commit nor fail as `Fenced` for 30 s without faults, although a quorum is up. In the seed, the writer has been superseded. A writer that is still the owner stalls in the same way after a member's leave. No write is acknowledged wrongly.

**Cause.** After `Sealed`, a new entry is no reason to send to that member (`find_send_time` in `writer/send.rs`), and `find_retry_time` retries only if an earlier message is unacknowledged. That holds if `Sealed` answers a write. But a member also sends `Sealed` unrequested, for example when the seal has made it decode a spare. An idle writer then has nothing to retry, and relies on the `Record` that each member sends once when it installs it. If all of those are lost, the writer sends nothing more to any live member. The rule dates from fcfb180, and is in every release from 81c7417.

**Workaround.** A read or a confirmation at that array, or a new session with one of its members, fetches the record. So a broken connection does not cause the stall: the records must be dropped while the sessions stay up.

**Fix.** `find_retry_time` also retries a member that has answered `Sealed`, with the usual backoff. A member in a later segment answers with its record.

**Test.** `a_write_commits_although_the_owner_missed_the_record_after_a_seal` and `a_write_fences_a_writer_that_missed_the_record_after_a_seal`.
