# A preempted proposer yields to itself

**Found by** the simulator, with seed 2021345041 on b7a330c.

**How it shows.** Every live member stays sealed for at least 960 ms after the faults stop, and none proposes. `ramvault simulate --seed 2021345041 --trace` shows it.

**Cause.** On a lossy network, a member that hands over is preempted in four segments in a row. Each [quadruples the time that members yield to it](distant-member-could-not-leave.md), here to 1 to 2 s. Its fifth ballot seals everyone and times out. `hold_proposals` in `member/proposer.rs` then applies that time to the proposer itself too, so all wait for a ballot that has been abandoned. By the code, the wait is at most 2 to 4 s, close to the default timeout of 5 s. The run ends before it does.

Seed 27009097648 on 7d9eefd shows the same: after an abandoned `Accept`, every member stays sealed for over 1 s.

**Fix.** A member's own preemptions do not count toward its backoff. The others still yield for up to 4 s to such a proposer if it dies in its ballot.

**Test.** `a_proposer_that_was_often_preempted_does_not_yield_to_its_own_abandoned_ballot`.
