# A preempted proposer yields to itself

**Open.** The product waits needlessly. The seed fails only because [the simulator allows a read 500 ms](simulated-read-expires-during-a-backoff.md).

**Found by** the simulator, with seed 2021345041 on b7a330c.

**How it shows.** Every live member stays sealed for at least 960 ms after the faults stop, and none proposes. `ramvault simulate --seed 2021345041 --trace` shows it.

**Cause.** On a lossy network, a member that hands over is preempted in four segments in a row. Each [quadruples the time that members yield to it](distant-member-could-not-leave.md), here to 1 to 2 s. Its fifth ballot seals everyone and times out. `hold_proposals` in `member/proposer.rs` then applies that time to the proposer itself too, so all wait for a ballot that has been abandoned. By the code, the wait is at most 2 to 4 s, close to the default timeout of 5 s. The run ends before it does.

**Test.** None.

**Not tried.** Apply no yield time to a member's own ballot.
